#include "spread/agent/spreader.h"

#include "abi/spread_marks.h"
#include "agent/peer_messages.h"
#include "base/codec.h"

namespace keyspan::agent {

Spreader::Spreader(SpreadContext context, Broadcast& broadcast)
    : context_(std::move(context)), placer_(context_.node, context_.loop.clock(), broadcast) {
  std::filesystem::remove_all(context_.run_dir / spread::kGuestMarks);
  context_.loop.add(*this);
}

Spreader::~Spreader() { context_.loop.remove(*this); }

// A link outlives an expulsion, at either end.
void Spreader::on_peer_message(NodeId from, const Bytes& peer_message) {
  const std::optional<WorkerMessage> whole = decode<WorkerMessage>(peer_message);
  const std::optional<spread::Message> message = whole ? spread::from_bytes(whole->body) : std::nullopt;
  if (!message || whole->receiver != context_.self.incarnation) return;
  const Origin sender{whole->sender, from};
  const ClusterMap& map = context_.node.map();
  if (map.knows(sender) && map.standing(sender) == Standing::Expelled) return;
  context_.eagerness.note(*message, context_.loop.turn_time());
  if (whole->is_from_origin) return guests_.on_message(sender, *whole, *message);
  stand_ins_.on_message(sender, whole->worker, *message);
}

void Spreader::refuse(node::Node& node, NodeId from, const Bytes& peer_message) {
  const std::optional<WorkerMessage> whole = decode<WorkerMessage>(peer_message);
  const std::optional<spread::Message> message = whole ? spread::from_bytes(whole->body) : std::nullopt;
  if (!message || !std::holds_alternative<spread::Launch>(*message)) return;
  const Bytes refusal = spread::to_bytes(spread::Refused{.try_another = true});
  send_peer_message(node, from, Subject::Spread,
                    encode(WorkerMessage{whole->receiver, whole->sender, false, whole->worker, refusal}));
}

// A worker may be the one that starts it, so the news goes back along the way that the job came.
void Spreader::note_start(uint64_t job, const std::string& name) {
  if (started_.note(job, name)) guests_.tell_origins(job, spread::NameStarted{name});
}

void Spreader::on_map_changed() {
  stand_ins_.on_map_changed();
  guests_.on_map_changed();
}

bool Spreader::serve(const programs::Signal& signal, const std::function<void(int)>& done) {
  const uint64_t mark = signal.queued || signal.mirror ? 0 : signal.value;
  if (static_cast<uint32_t>(mark) == spread::kWorkerByHandle) {
    programs::Signal aimed = signal;
    aimed.target = stand_ins_.find_by_handle(signal.sender, static_cast<int>(mark >> 32));
    if (!stand_ins_.signal_worker(aimed, done)) done(ESRCH);
    return true;
  }
  if (mark == spread::kFlushStandIns)
    stand_ins_.flush_signals(signal.target, signal.sender, [done] { done(0); });
  if (mark == spread::kWorkerOnly && !stand_ins_.signal_worker(signal, done)) done(ESRCH);
  return mark == spread::kFlushStandIns || mark == spread::kWorkerOnly;
}

void Spreader::deliver(const programs::Signal& signal, const programs::SignalRouter& route,
                       const std::function<void(int)>& done) {
  stand_ins_.send_outwards(signal, route, [=, this] { deliver_here(signal, done); }, done);
}

void Spreader::deliver_here(const programs::Signal& signal, const std::function<void(int)>& done) {
  if (signal.target > 0 && signal.value != spread::kStandInsGroup && stand_ins_.signal_worker(signal, done))
    return;
  const auto sent = [this, done, signal](int error, int32_t target, int32_t sender) {
    if (error == ESRCH && target < 0 && stand_ins_.signal_worker(signal, done)) return;
    error != 0 || signal.number == 0 ? done(error)
                                     : stand_ins_.flush_signals(target, sender, [done] { done(0); });
  };
  if (stand_ins_.send_for_worker(signal, sent)) return;
  context_.server.deliver(signal, [=](int error) { sent(error, signal.target, signal.sender); });
}

// A node's load is its spread workers, or its processes that use Keyspan if those are more.
Broadcast::Json Spreader::load(NodeId asker) const {
  const int workers = placer_.workers_here();
  const int processes = static_cast<int>(context_.server.process_count() - stand_ins_.size());
  const int load = placer_.workers_here(asker) + std::max(processes - workers - stand_ins_.unplaced(), 0);
  return {{"id", context_.self.node},
          {"load", context_.setting == Spreading::Off ? Placer::kTakesNone : load}};
}

bool Spreader::poll() {
  stand_ins_.poll(context_.loop.turn_time());
  guests_.poll(context_.loop.turn_time());
  return false;
}

Time Spreader::prepare_to_sleep() { return std::min(stand_ins_.next_look(), guests_.next_look()); }

}  // namespace keyspan::agent
