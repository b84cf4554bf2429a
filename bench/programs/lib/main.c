#include "job.h"

int main(int argc, char** argv) { return job_main(argc, argv); }
