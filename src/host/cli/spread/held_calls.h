#pragma once

#include "cli/spread/file_calls.h"
#include "cli/spread/pipe_calls.h"
#include "cli/spread/remote_files.h"
#include "cli/spread/splices.h"

namespace keyspan::spread {

// Serves the calls on forwarded files that the guest's filter holds, and that its tracer passes on.
class HeldCalls {
 public:
  HeldCalls(const Launch& launch, tracer::Guest& guest, OriginCalls& origin, FileCalls& files,
            PipeCalls& pipes, LocalPipes& local_pipes, Copier& copier,
            std::optional<RemoteFiles>& remote_files, std::function<void(const HeldCall&)> serve_process);

  // Call it for each forwarded file, before the tracer starts.
  void add(uint32_t stream, tracer::Guest::File identity) const;

  // False once the tracer has gone.
  bool serve(int tracer);

  // Adds what to poll for.
  void watch(std::vector<pollfd>& watched) const { splices_.watch(watched); }

  // Returns when to call again, as for poll.
  int look() { return splices_.look(); }

 private:
  void serve_submission(const HeldCall& call, tracer::Guest::Streams streams);
  bool serve_flags(const HeldCall& call, const OpenFile& file);
  void serve_on(const HeldCall& call, uint32_t stream);
  void serve_step(const HeldCall& step, uint32_t stream);
  bool is_kernels_read(const HeldCall& call) const;
  void serve_regular(const HeldCall& call, uint32_t stream, int flags);

  const Launch& launch_;
  tracer::Guest& guest_;
  OriginCalls& origin_;
  FileCalls& files_;
  PipeCalls& pipes_;
  std::optional<RemoteFiles>& remote_files_;
  const std::function<void(const HeldCall&)> serve_process_;  // see Guest::is_about_process
  Splices splices_;
  const bool has_fast_pipes_;
  os::Fd listener_;
};

}  // namespace keyspan::spread
