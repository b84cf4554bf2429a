#include "picture.h"

#include <err.h>
#include <math.h>
#include <png.h>
#include <stdlib.h>

void write_picture(const Job* job, const Pixel* image) {
  size_t cells = plane_cells(job);
  double power = 1;
  for (size_t i = 0; i < cells; i++) power += (double)image[i] * image[i] / (double)cells;
  double full_colour = 4 * sqrt(power);

  uint8_t(*rgb)[3] = allocate(cells, sizeof *rgb);
  for (size_t i = 0; i < cells; i++) {
    double value = image[i] / full_colour;
    double ink = fmin(fabs(value), 1);
    uint8_t* dot = rgb[i % kDepth * job->width + i / kDepth];
    dot[0] = (uint8_t)(255 - ink * (value > 0 ? 245 : 75));
    dot[1] = (uint8_t)(255 - ink * 215);
    dot[2] = (uint8_t)(255 - ink * (value > 0 ? 135 : 235));
  }
  png_image png = {.version = PNG_IMAGE_VERSION,
                   .width = job->width,
                   .height = kDepth,
                   .format = PNG_FORMAT_RGB,
                   .flags = PNG_IMAGE_FLAG_FAST};
  if (!png_image_write_to_file(&png, job->png_path, 0, rgb, 0, NULL))
    errx(1, "%s: %s", job->png_path, png.message);
  free(rgb);
}
