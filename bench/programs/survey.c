#include "survey.h"

#include <stdlib.h>

#include "job.h"
#include "trace.h"

static uint64_t* column_checksums; /* Rank 0's. */

struct survey survey_draw(void) {
  job_need_ranks(2);
  struct survey survey = {.depth = job_draw(600, SURVEY_MOST_DEPTH - 1) | 1};
  survey.model_columns = job_sized(job_draw(16000, 24000), 16);
  survey.image_columns = job_sized(job_draw(3000, 5000), 16);
  survey.reads = job_draw(8, 20);
  survey.shots = (job.ranks - 1) * job_lengthened(1000000 / (survey.reads * survey.depth), 2);
  return survey;
}

void survey_make_model(const struct survey* survey, float* model) {
  column_checksums = job_allocate(survey->model_columns * sizeof *column_checksums);
  for (int64_t column = 0; column < survey->model_columns; column++, model += survey->depth) {
    trace_fill(model, survey->depth, column);
    column_checksums[column] = trace_checksum(model, survey->depth, column);
  }
}

static int64_t column_read(const struct survey* survey, int64_t shot, int read) {
  return job_hash(shot, SURVEY_HITS + read) % survey->model_columns;
}

static uint64_t weight(int64_t cell) { return 2 * cell + 1; }

void survey_migrate(const struct survey* survey, const float* model, int64_t shot, struct hit* hits) {
  const int passes = 80 + job_hash(shot, UINT32_MAX) % 160; /* Shots are uneven. */
  for (int h = 0; h < SURVEY_HITS; h++) {
    float trace[SURVEY_MOST_DEPTH] = {0};
    for (int read = 0; read < survey->reads; read++) {
      const int64_t column = column_read(survey, shot, h * survey->reads + read);
      const float* values = model + column * survey->depth;
      job_debit(trace_checksum(values, survey->depth, column));
      for (int z = 0; z < survey->depth; z++) trace[z] += values[z];
      trace_filter(trace, survey->depth, passes);
    }
    hits[h].column = job_hash(shot, h) % survey->image_columns;
    for (int z = 0; z < survey->depth; z++) {
      hits[h].amplitude[z] = 1000 * trace[z];
      job_credit(hits[h].amplitude[z] * weight(hits[h].column * survey->depth + z));
    }
  }
}

void survey_add(const struct survey* survey, int64_t* image, const struct hit* hit) {
  for (int z = 0; z < survey->depth; z++) image[hit->column * survey->depth + z] += hit->amplitude[z];
}

void survey_read_image(const struct survey* survey, const int64_t* image) {
  for (int64_t cell = 0; cell < survey->image_columns * survey->depth; cell++)
    job_debit(image[cell] * weight(cell));
}

double survey_share(int node) { return (job.ranks_per_node - (node == 0)) / (job.ranks - 1.0); }

void survey_settle(const struct survey* survey) {
  const int reads = SURVEY_HITS * survey->reads;
  for (int64_t shot = 0; shot < survey->shots; shot++) {
    for (int read = 0; read < reads; read++) job_credit(column_checksums[column_read(survey, shot, read)]);
  }
  free(column_checksums);
  const double columns = floor_distinct(survey->model_columns, survey_share(1) * survey->shots * reads);
  floor_broadcast(columns * survey->depth * sizeof(float));
}
