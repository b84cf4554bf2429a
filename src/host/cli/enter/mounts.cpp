#include <fcntl.h>
#include <mntent.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cstring>
#include <filesystem>
#include <memory>

#include "abi/entry_protocol.h"
#include "cli/enter/enter.h"
#include "os/unix_socket.h"
#include "warden/entry_packet.h"
#include "warden/ipc_namespace.h"

namespace keyspan::enter {
namespace {

namespace fs = std::filesystem;

constexpr unsigned long kInert = MS_NOSUID | MS_NODEV | MS_NOEXEC;

void bind_read_only(const fs::path& source, const fs::path& target) {
  const std::string failure = "cannot mount " + source.string();
  os::must(mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr), failure);
  mount_attr read_only{.attr_set = MOUNT_ATTR_RDONLY};
  os::must(mount_setattr(AT_FDCWD, target.c_str(), 0, &read_only, sizeof(read_only)), failure);
}

// The machine's later mounts, such as an automounter's, still come in. Ours do not go out.
void stop_propagation(const char* path) {
  os::must(mount(nullptr, path, nullptr, MS_REC | MS_SLAVE, nullptr), "cannot make mounts private");
}

// Those by which the caller's /proc hides other users' processes.
std::string privacy_options() {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "re"), endmntent);
  std::string options;
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (std::string_view(entry->mnt_dir) != "/proc") continue;
    options.clear();  // a later mount covers an earlier one
    for (const char* name : {"hidepid", "gid"}) {
      if (const char* option = hasmntopt(entry, name)) options.append(option, strcspn(option, ",")) += ',';
    }
  }
  return options;
}

// The kernel's own /proc/sysvipc would show the sealed IPC namespace.
void mount_agents_folders(const fs::path& socket) {
  const std::optional<warden::Packet> answer = warden::await_packet(os::connect_unix(socket, SOCK_SEQPACKET));
  for (size_t index = 0; const char* place : {"/proc/sysvipc", warden::kCopiesPath}) {
    // With no answer the node is ending, and the runner will say why.
    const std::string options =
        answer ? "fd=" + std::to_string(answer->descriptors[index++].get()) : "mode=555";
    const int result =
        mount("keyspan", place, answer ? "fuse" : "tmpfs", kInert | MS_RDONLY, options.c_str());
    // Under an outer `keyspan run`, that very file system may be there already.
    if (result != 0 && errno != EBUSY) os::must(result, std::string("cannot mount ") + place);
  }
}

}  // namespace

void mount_node_view(const Admission& admission, std::string proc_options) {
  if (proc_options.empty()) proc_options = privacy_options();
  os::Fd run_dir(os::must(open_tree(admission.run_dir.get(), "",
                                    OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH | AT_RECURSIVE),
                          "cannot copy the mount of the node's directory"));
  os::must(unshare(CLONE_NEWNS), "cannot make a mount namespace");
  stop_propagation("/");

  const mode_t callers_umask = umask(0);
  mkdir(warden::kNodeDirectory, 0755);
  umask(callers_umask);
  os::must(move_mount(run_dir.get(), "", AT_FDCWD, warden::kNodeDirectory, MOVE_MOUNT_F_EMPTY_PATH),
           "cannot mount the node's directory on /run/keyspan");
  stop_propagation(warden::kNodeDirectory);
  // Unlike mount(2), this covers a symbolic link instead of following it.
  os::Fd shim(os::must(open_tree(AT_FDCWD, admission.shim.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC),
                       "cannot open " + admission.shim));
  os::must(move_mount(shim.get(), "", AT_FDCWD, warden::kShimPath, MOVE_MOUNT_F_EMPTY_PATH),
           "cannot mount the shim");
  for (os::Fd* used : {&run_dir, &shim}) *used = {};  // the caller's limit may be low

  const fs::path node = warden::kNodeDirectory;
  bind_read_only(node / warden::kMirrorSource, node / warden::kMirrorDirectory);
  if (const fs::path shm = node / warden::kOwnShm; fs::exists(shm))
    os::must(mount(shm.c_str(), "/dev/shm", nullptr, MS_BIND, nullptr), "cannot mount the node's /dev/shm");

  os::must(mount("proc", "/proc", "proc", kInert, proc_options.c_str()), "cannot mount /proc");
  mount_agents_folders(node / warden::kListingsSocket);
  const fs::path limits = warden::limits_folder(node, admission.space);
  bind_read_only("/proc/sysvipc", node / warden::kIpcView / warden::kProcListings);
  bind_read_only(limits, node / warden::kIpcView / warden::kProcLimits);
  for (const fs::directory_entry& limit : fs::directory_iterator(limits))
    bind_read_only(limit, "/proc/sys/kernel" / limit.path().filename());
  // Writing these would have no effect on the cluster's objects.
  for (const char* name : {"shm_rmid_forced", "sem_next_id", "msg_next_id", "shm_next_id"}) {
    if (const fs::path path = fs::path("/proc/sys/kernel") / name; fs::exists(path))
      bind_read_only(path, path);
  }
}

}  // namespace keyspan::enter
