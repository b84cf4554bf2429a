/* The farm's twin: the model goes once to each node, and workers send their hits to rank 0, which sums them.
 */
#include <stdlib.h>

#include "job.h"
#include "net.h"
#include "survey.h"

enum { NO_MORE = -1, PIECE = 1 << 20 };

static int first_rank_of(int node) {
  int rank = 0;
  while (job_node_of(rank) != node) rank++;
  return rank;
}

/* The first ranks of the nodes form a chain, and each then tells its node's other ranks. */
static void spread_model(char* model, size_t bytes) {
  char ready = 0;
  const int first = first_rank_of(job.node);
  if (job.rank != first) {
    net_receive(first, &ready, 1);
    return;
  }
  for (size_t at = 0; at < bytes; at += PIECE) {
    const size_t piece = bytes - at < PIECE ? bytes - at : PIECE;
    if (job.node > 0) net_receive(first_rank_of(job.node - 1), model + at, piece);
    if (job.node + 1 < job.nodes) net_send(first_rank_of(job.node + 1), model + at, piece);
  }
  for (int rank = first + 1; rank < job.ranks; rank++) {
    if (job_node_of(rank) == job.node) net_send(rank, &ready, 1);
  }
}

static void lead(const struct survey* survey) {
  int64_t* image = job_allocate(survey->image_columns * survey->depth * sizeof *image);
  char* busy = job_allocate(job.ranks);
  int64_t next = 0;
  for (int rank = 1; rank < job.ranks; rank++, next++) {
    net_send(rank, &next, sizeof next);
    busy[rank] = 1;
  }
  for (int64_t done = 0; done < survey->shots; done++) {
    struct hit hits[SURVEY_HITS];
    const int rank = net_next_sender(busy);
    net_receive(rank, hits, sizeof hits);
    const int64_t shot = next < survey->shots ? next++ : NO_MORE;
    net_send(rank, &shot, sizeof shot);
    busy[rank] = shot != NO_MORE;
    for (int h = 0; h < SURVEY_HITS; h++) survey_add(survey, image, &hits[h]);
  }
  survey_read_image(survey, image);
  free(busy);
  free(image);
}

void rank_main(void) {
  const struct survey survey = survey_draw();
  const size_t bytes = survey.model_columns * survey.depth * sizeof(float);
  float* model = net_node_memory(bytes);
  if (job.rank == 0) survey_make_model(&survey, model);
  struct hit hits[SURVEY_HITS] = {0};

  job_begin();
  spread_model((char*)model, bytes);
  if (job.rank == 0) {
    lead(&survey);
  } else {
    for (int64_t shot; net_receive(0, &shot, sizeof shot), shot != NO_MORE;) {
      survey_migrate(&survey, model, shot, hits);
      net_send(0, hits, sizeof hits);
    }
  }
  job_end(survey.shots);

  if (job.rank != 0) return;
  survey_settle(&survey);
  for (int node = 1; node < job.nodes; node++)
    floor_bytes(node, 0, survey_share(node) * survey.shots * sizeof hits);
  floor_trips(survey.shots / (job.ranks - 1.0));
}
