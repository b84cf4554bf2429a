// The options of one job, and the geometry that follows from them.
#pragma once

#include <stddef.h>
#include <stdint.h>
#include <sys/types.h>

enum {
  kDepth = 384,       // Rows of the model and of the image.
  kAperture = 320,    // Columns that one shot images.
  kTileColumns = 16,  // Columns under one lock.
  kCellMetres = 8,
};

// The model is [plane][row][column]: parallel vertical sections, in metres a second.
typedef uint16_t Velocity;
// The image is [column][row]. Integer sums give the same bits in any order.
typedef int32_t Pixel;

typedef struct {
  key_t key;  // The first of the job's five keys.
  int model_mb;
  int width;
  int shots;
  int receivers;
  int passes;
  int workers;
  int forks;
  const char* model_path;
  const char* raw_path;
  const char* png_path;
  const char* log_path;  // Or NULL.
} Job;

// The half-open range first..end.
typedef struct {
  int first;
  int end;
} Range;

// Reads the options, or exits with a message.
Job parse_job(int argc, char** argv);
_Noreturn void usage(int status);

// A digest of the options on which the master and all workers must agree.
uint32_t job_signature(const Job* job);

size_t plane_cells(const Job* job);
int plane_count(const Job* job);
size_t model_bytes(const Job* job);
size_t image_bytes(const Job* job);

// Share `index` of the model's planes, out of one share for each shot. It may be empty.
Range slab(const Job* job, int index);

// Zeroed memory, or an exit with a message.
void* allocate(size_t count, size_t size);

// A well-mixed function of x, for noise that is the same on every machine.
static inline uint64_t scramble(uint64_t x) {
  x = (x + 1) * 0x9e3779b97f4a7c15U;
  x = (x ^ (x >> 32)) * 0xd6e8feb86659fd93U;
  return x ^ (x >> 32);
}
