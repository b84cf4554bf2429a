#include "devices/translator.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "os/foreign.h"
#include "sysv/files/device_numbers.h"

namespace keyspan::devices {

Translator::Translator(os::EventLoop& loop, sysv::Caller& caller, const std::filesystem::path& run_dir)
    : caller_(caller), reader_(loop, 1) {
  const std::filesystem::path path = run_dir / kTableName;
  std::filesystem::remove(path);
  const os::Fd file(
      os::must(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644), "create " + path.string()));
  os::must(fchmod(file.get(), 0644), "open the device table to all users");
  errno = posix_fallocate(file.get(), 0, sizeof(Table));
  os::must(errno == 0 ? 0 : -1, "size the device table");
  void* start = mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  os::must(start == MAP_FAILED ? -1 : 0, "map the device table");
  table_ = static_cast<Table*>(start);
}

Translator::~Translator() { munmap(table_, sizeof(Table)); }

void Translator::translate(pid_t thread, const Name& name, uint64_t mount, std::function<void(int)> done) {
  std::deque<Job>& line = waiting_[name.user];
  if (line.size() >= kMaxWaitingPerUser) return done(ENOMEM);
  line.push_back({thread, name, mount, std::move(done), {}});
  start_next();
}

void Translator::start_next() {
  if (describing_ || waiting_.empty()) return;
  auto line = waiting_.upper_bound(last_user_);
  if (line == waiting_.end()) line = waiting_.begin();
  last_user_ = line->first;
  const auto job = std::make_shared<Job>(std::move(line->second.front()));
  line->second.pop_front();
  if (line->second.empty()) waiting_.erase(line);

  describing_ = true;
  const auto found_table = std::make_shared<bool>();
  reader_.run(
      [job, found_table] {
        const Surroundings machine = Surroundings::of(job->thread);
        *found_table = !machine.own.empty() && !machine.programs.empty();
        job->description = describe(machine, job->name.device, job->mount);
      },
      [this, job, found_table] {
        describing_ = false;
        *found_table ? on_described(std::move(*job)) : job->done(ENOMEM);
        start_next();
      });
}

void Translator::on_described(Job job) {
  const Known* known = job.description.question ? recall(job) : nullptr;
  if (known != nullptr || !job.description.question) return publish(job, known);
  const sysv::CallId call = caller_.call({}, *job.description.question, *this);
  asked_[call] = std::move(job);
}

const Translator::Known* Translator::recall(const Job& job) const {
  const auto found = known_.find(job.name.device);
  if (found == known_.end()) return nullptr;
  const std::vector<uint64_t>& names = job.description.question->names;
  return std::ranges::find_first_of(names, found->second.names) != names.end() ? &found->second : nullptr;
}

void Translator::on_result(sysv::CallId call, sysv::Result result) {
  Job job = std::move(asked_.extract(call).mapped());
  if (const Known* meanwhile = recall(job)) return publish(job, meanwhile);
  if (result.value < 0) {
    job.description.place.doubtful = job.description.place.provisional = true;
    return publish(job, nullptr);
  }
  const Description& description = job.description;
  Known known{description.question->names, description.volume, static_cast<uint32_t>(result.value),
              (result.value & sysv::DeviceNumbers::kDoubtful) != 0};
  // Two file systems under one number would make two files look like one.
  const bool taken = std::ranges::any_of(description.others, [&](const auto& beside) {
    const auto other = known_.find(beside.first);
    return other != known_.end() && other->second.number == known.number &&
           std::ranges::count(other->second.names, beside.second) != 0 &&
           (known.volume == 0 || other->second.volume != known.volume);
  });
  if (taken) {
    known.number = description.place.number;
    known.doubtful = true;
  }
  publish(job, &(known_[job.name.device] = std::move(known)));
}

void Translator::publish(const Job& job, const Known* known) {
  Place place = job.description.place;
  if (known != nullptr) {
    place.number = known->number;
    place.doubtful |= known->doubtful;
  }
  if (place.doubtful && logged_.insert(place.number).second) {
    os::warn_sparingly(
        fmt::format("another node may have another device number for the file system at {:?}, so a key that "
                    "a program makes from stat there may differ between nodes",
                    job.description.point));
  }
  table_->put({0, job.name.device, job.name.user}, place);
  table_->put(job.name, place);
  job.done(0);
}

}  // namespace keyspan::devices
