// Uses only +, -, *, / and sqrtf, which IEEE 754 defines to the last bit.
#include "migrate.h"

#include <math.h>
#include <stdlib.h>
#include <string.h>

#include "earth.h"

enum {
  kSamples = 2048,  // In one trace.
  kSamplesPerSecond = 500,
  kWaveletRadius = 16,   // In samples.
  kGainRows = 10,        // Deep cells gather more traces, so the gain falls with depth.
  kSpreadColumns = 200,  // The receivers lie along this much of the surface, around the source.
};
static const float kNoise = 1.5F;
static const float kPixelScale = 1 << 18;

// One value for each cell of the aperture.
typedef struct {
  float at[kDepth][kAperture];
} Section;

typedef struct {
  Section slowness;  // Samples to cross a cell.
  Section from_source;
  Section from_receiver;
} Medium;

typedef struct {
  Medium earth;
  Medium model;
  Section sum;
  float trace[kSamples];
} Workspace;

static float slowness(float velocity) { return kCellMetres * kSamplesPerSecond / velocity; }

static void sample_earth(const Job* job, int first_column, Section* out) {
  for (int z = 0; z < kDepth; z++) {
    for (int x = 0; x < kAperture; x++)
      out->at[z][x] = slowness((float)true_velocity(job, z, first_column + x));
  }
}

// Averages a slab's planes into one section.
static void sample_model(const Job* job, const Velocity* model, Range planes, int first_column,
                         Section* out) {
  size_t cells = plane_cells(job);
  uint64_t* total = allocate(cells, sizeof *total);
  for (int p = planes.first; p < planes.end; p++) {
    for (size_t i = 0; i < cells; i++) total[i] += model[p * cells + i];
  }
  for (int z = 0; z < kDepth; z++) {
    const uint64_t* row = total + (size_t)z * job->width + first_column;
    for (int x = 0; x < kAperture; x++)
      out->at[z][x] = slowness((float)row[x] / (float)(planes.end - planes.first));
  }
  free(total);
}

static float interpolate(const float* values, float position) {
  int i = (int)position;
  return values[i] + (position - (float)i) * (values[i + 1] - values[i]);
}

// Straight-ray traveltimes from a surface station. Each row extends the rays that cross the row above.
static void trace_rays(const Section* slowness, float station, Section* times) {
  float integrals[2][kAperture + 2] = {{0}};
  for (int z = 0; z < kDepth; z++) {
    const float* above = integrals[z % 2];
    float* here = integrals[1 - z % 2];
    float rows = (float)(z + 1);
    float shrink = (float)z / rows;
    for (int x = 0; x < kAperture; x++) {
      float offset = (float)x - station;
      here[x] = interpolate(above, station + offset * shrink) + slowness->at[z][x];
      times->at[z][x] = here[x] / rows * sqrtf(offset * offset + rows * rows);
    }
  }
}

// A zero-mean pulse, close to a Ricker wavelet but with no exponential.
static void add_wavelet(float* trace, float time, float amplitude) {
  if (time < kWaveletRadius || time >= kSamples - kWaveletRadius) return;
  for (int i = (int)time - kWaveletRadius + 1; i <= (int)time + kWaveletRadius; i++) {
    float u = ((float)i - time) / kWaveletRadius;
    float bell = (1 - u * u) * (1 - u * u);
    trace[i] += amplitude * (1 - 11 * u * u) * bell * bell;
  }
}

// What one receiver records: noise, and an echo from each point of each reflector.
static void record_trace(const Job* job, const Medium* earth, int first_column, uint64_t seed, float* trace) {
  for (int i = 0; i < kSamples; i++) trace[i] = kNoise * ((float)(scramble(seed + i) % 1024) / 511.5F - 1);
  for (int horizon = 0; horizon < kHorizons; horizon++) {
    for (int x = 0; x < kAperture; x++) {
      Reflector point = reflector(job, horizon, first_column + x);
      int z = (int)point.row;
      const float times[] = {earth->from_source.at[z][x] + earth->from_receiver.at[z][x],
                             earth->from_source.at[z + 1][x] + earth->from_receiver.at[z + 1][x]};
      add_wavelet(trace, interpolate(times, point.row - (float)z), point.strength);
    }
  }
}

// The Kirchhoff sum: each cell takes the sample at its source-to-receiver time.
static void smear_trace(const Medium* model, const float* trace, Section* sum) {
  for (int z = 0; z < kDepth; z++) {
    for (int x = 0; x < kAperture; x++) {
      float time = model->from_source.at[z][x] + model->from_receiver.at[z][x];
      if (time >= 0 && time < kSamples - 1) sum->at[z][x] += interpolate(trace, time);
    }
  }
}

// Fades out wide angles, which would stretch the wavelet.
static float obliquity(float offset, float depth) {
  float cosine_squared = depth * depth / (offset * offset + depth * depth);
  return cosine_squared * cosine_squared;
}

static float clamp(float value, float least, float most) { return fminf(fmaxf(value, least), most); }

void migrate_shot(const Job* job, const Velocity* model, int shot, ShotImage* image) {
  static Workspace work;

  // Consecutive shots lie far apart, so that workers seldom want the same tiles at once.
  float golden = (float)((uint32_t)shot * 0x9e3779b9U >> 8) / (1 << 24);
  float position = golden * (float)(job->width - 1);
  int first = (int)clamp(position - kAperture / 2.0F, 0, (float)(job->width - kAperture));
  first = (first + kTileColumns / 2) / kTileColumns * kTileColumns;
  float source = position - (float)first;

  Range planes = slab(job, shot);
  if (planes.end == planes.first) planes.end++;  // There are more shots than planes.
  sample_model(job, model, planes, first, &work.model.slowness);
  sample_earth(job, first, &work.earth.slowness);
  trace_rays(&work.model.slowness, source, &work.model.from_source);
  trace_rays(&work.earth.slowness, source, &work.earth.from_source);

  memset(&work.sum, 0, sizeof work.sum);
  for (int r = 0; r < job->receivers; r++) {
    float offset = (((float)r + 0.5F) / (float)job->receivers - 0.5F) * kSpreadColumns;
    float receiver = clamp(source + offset, 0, kAperture - 1);
    trace_rays(&work.earth.slowness, receiver, &work.earth.from_receiver);
    record_trace(job, &work.earth, first, scramble((uint64_t)shot << 32 | r), work.trace);
    trace_rays(&work.model.slowness, receiver, &work.model.from_receiver);
    smear_trace(&work.model, work.trace, &work.sum);
  }

  image->first_column = first;
  for (int x = 0; x < kAperture; x++) {
    for (int z = 0; z < kDepth; z++) {
      float gain = kPixelScale / (float)(z + kGainRows) / (float)job->receivers;
      float weight = obliquity((float)x - source, (float)(z + 1)) * gain;
      image->pixels[x][z] = (Pixel)(work.sum.at[z][x] * weight);
    }
  }
}
