/* Reads a whole array from a file with fread, which is asked for more than the file has. */
#include "kernel.h"

KERNEL {
  static FILE* file;
  const size_t count = (size_t)*pn1 * *pn2;
  if (file == NULL) {
    file = tmpfile();
    fwrite(b, sizeof(float), count, file);
  }
  if (fseek(file, 0, SEEK_SET) != 0 || fread(a, sizeof(float), 2 * count, file) != count) exit(3);
}
