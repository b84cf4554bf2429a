#include "job.h"

#include <err.h>
#include <errno.h>
#include <getopt.h>
#include <stdio.h>
#include <stdlib.h>

_Noreturn void usage(int status) {
  fputs(
      "Kirchhoff depth migration of a synthetic survey, over System V IPC.\n"
      "\n"
      "  imaging model  SIZES [--model FILE]\n"
      "  imaging master SIZES [--model FILE] [--workers N] [--raw FILE] [--png FILE] [--log FILE]\n"
      "  imaging worker SIZES [--fork K]\n"
      "\n"
      "Write the model once. Then start one master and N workers, in any order and with the same\n"
      "SIZES. Only the master uses files: model.bin, image.raw and image.png unless named.\n"
      "With --fork, one command starts K workers. The log gets the times of each phase and task.\n"
      "\n"
      "SIZES:\n"
      "  --model-mb N   size of the velocity model, all of it read in each pass (64)\n"
      "  --width N      columns of the image, a multiple of 16 (768)\n"
      "  --shots N      tasks in each pass (128)\n"
      "  --receivers N  traces in each shot; computing time is in proportion (64)\n"
      "  --passes N     migrations, with a model update between each two (2)\n"
      "  --key N        the first of five System V keys (0x494d4700)\n",
      status == 0 ? stdout : stderr);
  exit(status);
}

static int number(const char* name, long least, long most) {
  char* end = NULL;
  errno = 0;
  long value = strtol(optarg, &end, 0);
  if (errno != 0 || end == optarg || *end != '\0' || value < least || value > most) {
    errx(2, "--%s must be a number from %ld to %ld", name, least, most);
  }
  return (int)value;
}

Job parse_job(int argc, char** argv) {
  static const struct option kOptions[] = {{"key", required_argument, NULL, 'k'},
                                           {"model-mb", required_argument, NULL, 'M'},
                                           {"width", required_argument, NULL, 'x'},
                                           {"shots", required_argument, NULL, 's'},
                                           {"receivers", required_argument, NULL, 'r'},
                                           {"passes", required_argument, NULL, 'p'},
                                           {"workers", required_argument, NULL, 'w'},
                                           {"fork", required_argument, NULL, 'f'},
                                           {"model", required_argument, NULL, 'm'},
                                           {"raw", required_argument, NULL, 'o'},
                                           {"png", required_argument, NULL, 'g'},
                                           {"log", required_argument, NULL, 'l'},
                                           {"help", no_argument, NULL, 'h'},
                                           {NULL, 0, NULL, 0}};
  Job job = {.key = 0x494d4700,
             .model_mb = 64,
             .width = 768,
             .shots = 128,
             .receivers = 64,
             .passes = 2,
             .workers = 1,
             .forks = 1,
             .model_path = "model.bin",
             .raw_path = "image.raw",
             .png_path = "image.png"};
  int index = 0;
  for (int option; (option = getopt_long(argc, argv, "", kOptions, &index)) != -1;) {
    const char* name = kOptions[index].name;
    switch (option) {
      case 'k':
        job.key = number(name, 1, INT32_MAX - 5);
        break;
      case 'M':
        job.model_mb = number(name, 1, 1 << 16);
        break;
      case 'x':
        job.width = number(name, kAperture, 1 << 14);
        break;
      case 's':
        job.shots = number(name, 1, 1 << 16);
        break;
      case 'r':
        job.receivers = number(name, 1, 1 << 20);
        break;
      case 'p':
        job.passes = number(name, 1, 1000);
        break;
      case 'w':
        job.workers = number(name, 1, 1 << 16);
        break;
      case 'f':
        job.forks = number(name, 1, 1 << 12);
        break;
      case 'm':
        job.model_path = optarg;
        break;
      case 'o':
        job.raw_path = optarg;
        break;
      case 'g':
        job.png_path = optarg;
        break;
      case 'l':
        job.log_path = optarg;
        break;
      case 'h':
        usage(0);
      default:
        usage(2);
    }
  }
  if (optind != argc) errx(2, "unexpected argument: %s", argv[optind]);
  if (job.width % kTileColumns != 0) errx(2, "--width must be a multiple of %d", kTileColumns);
  return job;
}

uint32_t job_signature(const Job* job) {
  const int sizes[] = {job->model_mb, job->width, job->shots, job->receivers, job->passes};
  uint64_t digest = 0;
  for (size_t i = 0; i < sizeof sizes / sizeof *sizes; i++) digest = scramble(digest + sizes[i]);
  return (uint32_t)digest;
}

size_t plane_cells(const Job* job) { return (size_t)job->width * kDepth; }

int plane_count(const Job* job) {
  size_t plane = plane_cells(job) * sizeof(Velocity);
  return (int)((((size_t)job->model_mb << 20) + plane - 1) / plane);
}

size_t model_bytes(const Job* job) { return plane_count(job) * plane_cells(job) * sizeof(Velocity); }

size_t image_bytes(const Job* job) { return plane_cells(job) * sizeof(Pixel); }

Range slab(const Job* job, int index) {
  int64_t planes = plane_count(job);
  return (Range){(int)(planes * index / job->shots), (int)(planes * (index + 1) / job->shots)};
}

void* allocate(size_t count, size_t size) {
  void* memory = calloc(count, size);
  if (memory == NULL) err(1, "calloc");
  return memory;
}
