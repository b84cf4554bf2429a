// save-floor WRITERS MEGABYTES STEPS
//
// Does only the work that no strict save can avoid, with no agent and no protocol. At each step a writer
// opens and rewrites its slab, a megabyte at a time. Behind it a thread protects, copies, ciphers and sends
// each megabyte, and another receives and deciphers it. All writers then meet.

#include <fcntl.h>
#include <fmt/format.h>
#include <intel-ipsec-mb.h>
#include <linux/userfaultfd.h>
#include <netinet/tcp.h>
#include <semaphore.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <span>
#include <thread>
#include <vector>

#include "base/check.h"
#include "transport/gcm_key.h"
#include "transport/sockets.h"

namespace keyspan {
namespace {

using os::must;

constexpr size_t kExtent = size_t{1} << 20;
constexpr size_t kPiece = kExtent / 4;
constexpr size_t kRecord = size_t{16} << 10;

// Does the work of AES-GCM on a piece, straight from one buffer to another. It keeps nothing secret.
void cipher(bool encrypts, const char* from, char* to) {
  IMB_MGR* routines = transport::cipher_routines();
  const std::array<uint8_t, 16> zeros{};
  std::array<uint8_t, 16> tag{};
  alignas(64) gcm_key_data key;
  gcm_context_data state;
  IMB_AES128_GCM_PRE(routines, zeros.data(), &key);
  for (size_t at = 0; at < kPiece; at += kRecord) {
    (encrypts ? routines->gcm128_enc : routines->gcm128_dec)(
        &key, &state, reinterpret_cast<uint8_t*>(to + at), reinterpret_cast<const uint8_t*>(from + at),
        kRecord, zeros.data(), zeros.data(), zeros.size(), tag.data(), tag.size());
  }
}

class Writer {
 public:
  explicit Writer(size_t extents) : size_(extents * kExtent) {
    must(ftruncate(file_.get(), size_), "size a memfd");
    slab_ = static_cast<char*>(mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0));
    uffdio_api api{.api = UFFD_API, .features = UFFD_FEATURE_WP_HUGETLBFS_SHMEM};
    must(ioctl(guard_.get(), UFFDIO_API, &api), "start a userfaultfd");
    uffdio_register range{.range = {reinterpret_cast<uint64_t>(slab_), size_},
                          .mode = UFFDIO_REGISTER_MODE_WP};
    must(ioctl(guard_.get(), UFFDIO_REGISTER, &range), "guard a slab");

    const os::Fd door = transport::bound_socket(SOCK_STREAM, {INADDR_LOOPBACK, 0});
    sockaddr address{};
    socklen_t length = sizeof(address);
    must(listen(door.get(), 1), "listen");
    must(getsockname(door.get(), &address, &length), "find a port");
    must(connect(out_.get(), &address, length), "connect");
    must(fcntl(door.get(), F_SETFL, 0), "make a socket block");
    in_ = os::Fd(must(accept(door.get(), nullptr, nullptr), "accept"));
    transport::set_option(out_, IPPROTO_TCP, TCP_NODELAY, 1);
    sem_init(&written_, 0, 0);
    sem_init(&saved_, 0, 0);
  }

  void run(int steps, pthread_barrier_t* barrier) {
    const std::jthread sender([&] { send_all(steps); });
    const std::jthread receiver([&] { receive_all(steps); });
    for (int step = 0; step < steps; ++step) {
      for (size_t at = 0; at < size_; at += kExtent) {
        set_protection(at, 0);
        for (uint64_t& word : std::span(reinterpret_cast<uint64_t*>(slab_ + at), kExtent / sizeof(uint64_t)))
          ++word;
        sem_post(&written_);
      }
      sem_wait(&saved_);
      pthread_barrier_wait(barrier);
    }
    KS_CHECK(std::equal(slab_, slab_ + size_, second_copy_.begin()));
  }

 private:
  void set_protection(size_t at, uint64_t mode) {
    uffdio_writeprotect request{.range = {reinterpret_cast<uint64_t>(slab_ + at), kExtent}, .mode = mode};
    must(ioctl(guard_.get(), UFFDIO_WRITEPROTECT, &request), "protect pages");
  }

  void send_all(int steps) {
    std::string sealed(kPiece, 0);
    for (size_t done = 0; done < steps * size_; done += kPiece) {
      const size_t at = done % size_;
      if (at % kExtent == 0) {
        sem_wait(&written_);
        set_protection(at, UFFDIO_WRITEPROTECT_MODE_WP);
      }
      KS_CHECK(pread(file_.get(), &first_copy_[at], kPiece, at) == kPiece);
      cipher(true, &first_copy_[at], sealed.data());
      KS_CHECK(send(out_.get(), sealed.data(), sealed.size(), 0) == std::ssize(sealed));
    }
  }

  void receive_all(int steps) {
    std::string sealed(kPiece, 0);
    for (size_t done = 0; done < steps * size_; done += kPiece) {
      KS_CHECK(recv(in_.get(), sealed.data(), sealed.size(), MSG_WAITALL) == std::ssize(sealed));
      cipher(false, sealed.data(), &second_copy_[done % size_]);
      if ((done + kPiece) % size_ == 0) sem_post(&saved_);
    }
  }

  size_t size_;
  os::Fd file_{must(memfd_create("slab", 0), "create a memfd")};
  os::Fd guard_{
      static_cast<int>(must(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY), "create a userfaultfd"))};
  os::Fd out_{must(socket(AF_INET, SOCK_STREAM, 0), "create a socket")};
  os::Fd in_;
  char* slab_ = nullptr;
  std::vector<char> first_copy_ = std::vector<char>(size_);
  std::vector<char> second_copy_ = std::vector<char>(size_);
  sem_t written_{};  // megabytes
  sem_t saved_{};    // steps
};

}  // namespace
}  // namespace keyspan

int main(int count, char** words) {
  const auto number = [&](int place) { return count == 4 ? atoi(words[place]) : 0; };
  const int writers = number(1), megabytes = number(2), steps = number(3);
  if (std::min({writers, megabytes, steps}) < 1) {
    fmt::print(stderr, "usage: save-floor WRITERS MEGABYTES STEPS\n");
    return 2;
  }
  auto* barrier = static_cast<pthread_barrier_t*>(
      mmap(nullptr, sizeof(pthread_barrier_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pthread_barrierattr_t shared{};
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(barrier, &shared, writers);
  const auto began = std::chrono::steady_clock::now();
  for (int i = 0; i < writers; ++i) {
    if (keyspan::os::must(fork(), "fork") != 0) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    keyspan::Writer(megabytes).run(steps, barrier);
    return 0;
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) return 1;
  }
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
  rusage used{};
  getrusage(RUSAGE_CHILDREN, &used);
  timeval busy{};
  timeradd(&used.ru_utime, &used.ru_stime, &busy);
  const double pages = 256.0 * writers * megabytes * steps;
  fmt::print("{:.1f} ms a step, {:.2f} GB/s in all, {:.1f} us of processor time a page\n",
             1e3 * seconds / steps, 4096 * pages / seconds / 1e9, (1e6 * busy.tv_sec + busy.tv_usec) / pages);
}
