// Idle readers attach a segment read-only, and writers then store to every eighth page of it.
// Usage: memory_audience READERS WRITERS

#include <sys/shm.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <string>

namespace {

constexpr size_t kShare = 256 << 10;  // of each writer
constexpr size_t kStride = 32 << 10;

// Opens once every process has closed its end.
class Gate {
 public:
  Gate() {
    if (pipe(ends_.data()) != 0) _exit(1);
  }
  void arrive() const { close(ends_[1]); }
  void wait() const {
    char none = 0;
    if (read(ends_[0], &none, 1) != 0) _exit(1);
  }

 private:
  std::array<int, 2> ends_{};
};

}  // namespace

int main(int /*count*/, char** arguments) {
  const int readers = std::stoi(arguments[1]);
  const int writers = std::stoi(arguments[2]);
  const int id = shmget(IPC_PRIVATE, writers * kShare, 0600);
  const Gate attached, written;
  for (int i = 0; i < writers + readers; ++i) {
    if (fork() != 0) continue;
    volatile char* memory = static_cast<char*>(shmat(id, nullptr, i < writers ? 0 : SHM_RDONLY));
    attached.arrive();
    attached.wait();
    for (size_t at = 0; i < writers && at < kShare; at += kStride) memory[i * kShare + at] = 1;
    written.arrive();
    written.wait();
    _exit(memory[i % writers * kShare] == 1 ? 0 : 1);
  }
  attached.arrive();
  written.arrive();
  int succeeded = 0;
  for (int status = 0; wait(&status) > 0;) succeeded += status == 0 ? 1 : 0;
  return succeeded == writers + readers ? 0 : 1;
}
