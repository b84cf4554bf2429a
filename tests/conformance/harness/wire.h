// What the driver and the parties say to each other, over each party's standard input and output.
#pragma once

enum { kParties = 3 };

typedef enum {
  kArrived,  // At a meeting point. The driver answers once every party is there.
  kReached,  // Passed a line that is worth naming if time runs out.
  kFinished,
  kSkipped,
  kFailed,
} ReportKind;

// The outcome of a call.
typedef struct {
  long value;
  long error;
} Outcome;

// Smaller than PIPE_BUF, so that a party's children can write theirs to the same pipe.
typedef struct {
  ReportKind kind;
  Outcome outcome;
  char text[360];
} Report;

typedef struct {
  Outcome of_party[kParties];
} Answer;
