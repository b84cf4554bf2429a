#include "programs/lister.h"

#include <sys/shm.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "programs/user_namespace.h"
#include "sysv/rules.h"

namespace keyspan::programs {

void Lister::list(Query query, Done done) {
  const auto batch = std::make_shared<Batch>(Batch{std::move(query), std::move(done)});
  const sysv::Kind kind = batch->query.kind;
  caller_.find_slots(kind, batch->query.subject.credentials.space,
                     [this, batch, kind](std::vector<uint32_t> slots) {
                       slots.erase(slots.begin(), std::ranges::lower_bound(slots, batch->query.first_slot));
                       batch->rows.resize(std::min(slots.size(), batch->query.most));
                       if (slots.empty()) return answer(*batch);
                       if (slots.size() > batch->rows.size()) batch->result = slots[batch->rows.size()];
                       for (size_t row = 0; row < batch->rows.size(); ++row)
                         ask({batch, row}, sysv::stat_any(kind, slots[row]));
                     });
}

void Lister::ask(Step step, sysv::Request request) {
  ++step.batch->open_calls;
  const sysv::CallId call = caller_.call(step.batch->query.subject, std::move(request), *this);
  steps_[call] = std::move(step);
}

void Lister::on_result(sysv::CallId call, sysv::Result result) {
  const Step step = std::move(steps_.extract(call).mapped());
  Batch& batch = *step.batch;
  if (step.counts_pages) {
    batch.rows[step.row].resident_pages = std::max<int64_t>(result.value, 0);  // none if it has gone since
  } else {
    take_status(step, result);
  }
  if (--batch.open_calls == 0) answer(batch);
}

void Lister::take_status(const Step& step, const sysv::Result& result) {
  const Query& query = step.batch->query;
  Row& row = step.batch->rows[step.row];
  row.id = result.value;
  if (result.value < 0) {
    if (result.value != -EINVAL) step.batch->result = result.value;  // EINVAL: removed since
    return;
  }
  KS_CHECK(result.data.size() <= sizeof(row.status));
  copy_out(query.maps_ids_for != 0 ? with_own_ids(query.maps_ids_for, result.data) : result.data, row.status);
  if (query.kind != sysv::Kind::Segment) return;
  shmid_ds segment{};
  std::memcpy(&segment, row.status, sizeof(segment));
  if (segment.shm_atime != 0)
    ask({step.batch, step.row, true}, sysv::CountResident{static_cast<int32_t>(row.id)});
}

void Lister::answer(Batch& batch) {
  std::erase_if(batch.rows, [](const Row& row) { return row.id < 0; });
  batch.done(batch.result, copy_bytes(batch.rows.data(), batch.rows.size() * sizeof(Row)));
}

}  // namespace keyspan::programs
