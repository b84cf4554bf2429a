// wide-reader FILE: prints the file's first line, which it reads as wide characters.

#include <stdio.h>
#include <wchar.h>

int main(int count, char** words) {
  wchar_t line[80];
  FILE* file = count == 2 ? fopen(words[1], "r") : NULL;
  return file == NULL || fgetws(line, 80, file) == NULL || printf("%ls", line) < 0;
}
