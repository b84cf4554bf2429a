// The System V objects that a job shares. Any failure ends the process with a message.
#pragma once

#include "job.h"

typedef struct {
  int reports;  // Queue: workers to the master.
  int orders;   // Queue: the master to workers, with the worker's pid as the type.
  int locks;    // One semaphore for each tile of the image.
  int model_id;
  int image_id;
  Velocity* model;
  Pixel* image;
} Shared;

// The type of a report, and the verb of an order.
typedef enum { kHello = 1, kMigrate, kUpdate, kStop } Verb;

// A worker reports kHello once, and then each order that it has carried out.
typedef struct {
  long type;
  union {
    struct {
      pid_t pid;
      uint32_t signature;
      int index;
    } report;
    struct {
      Verb verb;
      int pass;
      int index;
    } order;
  };
} Message;

// Opens and attaches the objects. Whichever process comes first creates each one.
Shared open_shared(const Job* job);
void remove_shared(const Shared* shared);

void send_message(int queue, const Message* message);
Message receive_message(int queue, long type);

enum { kTilesLockedTogether = 4 };

// Takes (-1) or releases (+1) the locks of kTilesLockedTogether tiles in one step.
void change_locks(const Shared* shared, int first_tile, short change);
