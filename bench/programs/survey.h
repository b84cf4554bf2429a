/* The farm's work. A shot reads scattered columns of a model, and adds to a few columns of an image. Rank 0
 * makes the model, hands out the shots, and reads the image. */
#pragma once

#include <stdint.h>

enum { SURVEY_HITS = 6, SURVEY_MOST_DEPTH = 1200 };

struct survey {
  int64_t depth, model_columns, image_columns, shots;
  int reads; /* Columns of the model for each hit. */
};

/* What a shot adds to one column. Integers give the same image in any order. */
struct hit {
  int64_t column;
  int32_t amplitude[SURVEY_MOST_DEPTH];
};

struct survey survey_draw(void);
void survey_make_model(const struct survey* survey, float* model);
void survey_migrate(const struct survey* survey, const float* model, int64_t shot, struct hit* hits);
void survey_add(const struct survey* survey, int64_t* image, const struct hit* hit);
void survey_read_image(const struct survey* survey, const int64_t* image);
/* Rank 0's part of the check, which needs no shared data, and the floor's bytes of model. */
void survey_settle(const struct survey* survey);
/* The share of all shots that a node's workers get. */
double survey_share(int node);
