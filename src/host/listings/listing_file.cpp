#include "listings/listing_file.h"

#include <algorithm>

#include "listings/text.h"
#include "os/pidfd.h"
#include "programs/proc.h"
#include "programs/user_namespace.h"

namespace keyspan::listings {

ListingFile::ListingFile(fuse::Mount& mount, std::string name, sysv::Kind kind, sysv::Caller& caller,
                         programs::SpaceFinder space_of)
    : File(mount, std::move(name), FOPEN_DIRECT_IO | FOPEN_NOFLUSH),
      kind_(kind),
      space_of_(std::move(space_of)),
      walk_(caller, kind) {}

void ListingFile::on_read(fuse::Request request, uint64_t offset, uint32_t size) {
  const auto kept = files_.find(request.handle);
  if (offset != 0 && kept != files_.end()) return answer({request, offset, size}, kept->second);
  const absl::StatusOr<sysv::KeySpaceId> space = space_of_(request.thread);
  if (!space.ok()) return mount().fail(request.id, EACCES);
  unanswered_.emplace(request.id, request.thread);
  waiting_.push_back({request, offset, size, *space, programs::proc::namespace_of(request.thread, "user")});
  start_walk();
}

void ListingFile::on_release(fuse::Handle handle) { files_.erase(handle); }

void ListingFile::on_interrupt(fuse::RequestId request) {
  if (unanswered_.contains(request)) signalled_.insert(request);
}

// Other signals wait, since Linux's files never give EINTR.
void ListingFile::let_killed_readers_go() {
  for (const fuse::RequestId request : std::set(signalled_)) {
    if (programs::proc::due_signals(unanswered_.at(request)).fatal == 0) continue;
    claim(request);
    mount().fail(request, EINTR);
  }
  std::erase_if(waiting_, [&](const Read& read) { return !unanswered_.contains(read.request.id); });
}

bool ListingFile::claim(fuse::RequestId request) {
  signalled_.erase(request);
  return unanswered_.erase(request) != 0;
}

void ListingFile::start_walk() {
  if (waiting_.empty() || walk_.is_under_way()) return;
  const Read first = waiting_.front();
  const auto is_alike = [&](const Read& read) {
    return read.space == first.space && read.user_namespace == first.user_namespace;
  };
  std::vector<Read> reads;
  std::ranges::copy_if(waiting_, std::back_inserter(reads), is_alike);
  std::erase_if(waiting_, is_alike);
  walk_.start(first.space, [this, reads = std::move(reads)](const Walk::Findings& findings) {
    const auto text = keep(write_out(findings, reads.front()));
    for (const Read& read : reads) {
      if (!claim(read.request.id)) continue;
      answer(read, files_[read.request.handle] = {text});
    }
    start_walk();
  });
}

ListingFile::Text ListingFile::write_out(const Walk::Findings& findings, const Read& read) const {
  const programs::IdMaps maps(read.request.thread);
  const bool has_own_ids = read.user_namespace != programs::proc::namespace_of(getpid(), "user");
  Text text{std::string(heading(kind_)), findings.error};
  for (const auto& [slot, object] : findings.objects) {
    text.lines +=
        line(kind_, object.id, has_own_ids ? programs::with_own_ids(maps, object.status) : object.status,
             object.resident_pages);
  }
  return text;
}

std::shared_ptr<const ListingFile::Text> ListingFile::keep(Text text) {
  if (auto latest = latest_.lock(); latest && *latest == text) return latest;
  kept_bytes_ += text.lines.size();
  const auto dropped = std::make_shared<const Text>("", ENOMEM);
  for (auto kept = files_.begin(); kept != files_.end() && kept_bytes_ > kMaxKeptBytes; ++kept)
    kept->second.text = dropped;
  std::shared_ptr<const Text> counted(new Text(std::move(text)), [this](const Text* old) {
    kept_bytes_ -= old->lines.size();
    delete old;
  });
  latest_ = counted;
  return counted;
}

// `ipcs` ignores errors, and reads until the file's end. So an error comes once, and with a message.
void ListingFile::answer(const Read& read, OpenFile& file) {
  const Text& text = *file.text;
  const auto rest = std::as_bytes(std::span(text.lines)).subspan(std::min(read.offset, text.lines.size()));
  if (rest.empty() && text.error != 0 && !std::exchange(file.has_failed, true)) {
    if (const auto reader = programs::proc::status(read.request.thread)) {
      os::tell_briefly(
          os::Fd(os::open_pidfd(reader->host_pid)).get(),
          text.error == ENOMEM
              ? "this listing of /proc/sysvipc is incomplete, since too many others are open; try again"
              : "this listing of /proc/sysvipc is incomplete; see `keyspan status`");
    }
    return mount().fail(read.request.id, text.error);
  }
  mount().answer_read(read.request.id, rest.first(std::min<size_t>(read.size, rest.size())));
}

}  // namespace keyspan::listings
