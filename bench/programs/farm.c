/* A task farm: shots come from a queue, and are summed into a shared image under striped locks. */
#include "ipc.h"
#include "job.h"
#include "survey.h"

enum { NO_MORE = -1 };

static void count_floor(const struct survey* survey) {
  const double hits = survey->shots * SURVEY_HITS, column = survey->depth * sizeof(int64_t);
  const double touched = floor_distinct(survey->image_columns, hits);
  /* A column comes from the node that last added to it, and goes to rank 0 at the end. */
  for (int from = 0; from < job.nodes; from++) {
    floor_bytes(from, 0, survey_share(from) * touched * column);
    for (int to = 0; to < job.nodes; to++) {
      floor_bytes(from, to, survey_share(from) * survey_share(to) * (hits - touched) * column);
    }
  }
  /* A worker gets the shot, and for each hit the lock and the column. */
  floor_trips(survey->shots / (job.ranks - 1.0) * (1 + 2 * SURVEY_HITS));
}

void rank_main(void) {
  const struct survey survey = survey_draw();
  const int stripes = job_draw(40, 90);
  float* model = ipc_memory(survey.model_columns * survey.depth * sizeof *model);
  int64_t* image = ipc_memory(survey.image_columns * survey.depth * sizeof *image);
  const int locks = ipc_semaphores(stripes), shots = ipc_queue(), reports = ipc_queue();
  if (job.rank == 0) {
    survey_make_model(&survey, model);
    for (int stripe = 0; stripe < stripes; stripe++) ipc_change(locks, stripe, 1);
  }

  job_begin();
  if (job.rank == 0) {
    for (int64_t next = 0; next < survey.shots + job.ranks - 1; next++) {
      const int64_t shot = next < survey.shots ? next : NO_MORE;
      ipc_send(shots, 1, &shot, sizeof shot);
    }
    for (int left = job.ranks - 1, rank; left > 0; left--) ipc_receive(reports, 1, &rank, sizeof rank);
    survey_read_image(&survey, image);
  } else {
    for (int64_t shot; ipc_receive(shots, 1, &shot, sizeof shot), shot != NO_MORE;) {
      struct hit hits[SURVEY_HITS];
      survey_migrate(&survey, model, shot, hits);
      for (int h = 0; h < SURVEY_HITS; h++) {
        const int stripe = hits[h].column * stripes / survey.image_columns;
        ipc_lock(locks, stripe);
        survey_add(&survey, image, &hits[h]);
        ipc_unlock(locks, stripe);
      }
    }
    ipc_send(reports, 1, &job.rank, sizeof job.rank);
  }
  job_end(survey.shots);

  if (job.rank != 0) return;
  survey_settle(&survey);
  count_floor(&survey);
}
