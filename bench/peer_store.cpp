// What a rewrite on Redis or Valkey would do. Each write travels in one packet with a WAIT for the
// replica. The script keeps no undo record, which favours the peer.
#include <hiredis/hiredis.h>

#include <cstring>

#include "bench/check.h"
#include "bench/store.h"

namespace keyspan::bench {
namespace {

constexpr char kAdjustScript[] = R"(
local v = redis.call('HMGET', KEYS[1], ARGV[1], ARGV[2], ARGV[3])
local a, b, c = v[1] + ARGV[4], v[2] + ARGV[4], v[3] + ARGV[4]
if a < 0 or b < 0 or c < 0 then return 0 end
redis.call('HSET', KEYS[1], ARGV[1], a, ARGV[2], b, ARGV[3], c)
return 1)";

using Reply = std::unique_ptr<redisReply, decltype(&freeReplyObject)>;

class Connection {
 public:
  explicit Connection(int port) : context_(redisConnect("127.0.0.1", port), redisFree) {
    if (context_->err != 0) throw std::runtime_error(context_->errstr);
  }

  template <typename... Arguments>
  Reply read(const char* format, Arguments... arguments) {
    redisAppendCommand(context_.get(), format, arguments...);
    return next_reply();
  }

  template <typename... Arguments>
  Reply write(const char* format, Arguments... arguments) {
    redisAppendCommand(context_.get(), format, arguments...);
    redisAppendCommand(context_.get(), "WAIT 1 0");
    Reply reply = next_reply();
    expect(next_reply()->integer == 1, "the replica confirms");
    return reply;
  }

  // Valkey's WAIT does not cover a command that had to block, but it does cover another write after it.
  template <typename... Arguments>
  Reply write_and_touch(const char* format, Arguments... arguments) {
    redisAppendCommand(context_.get(), format, arguments...);
    redisAppendCommand(context_.get(), "SET touched 1");
    redisAppendCommand(context_.get(), "WAIT 1 0");
    Reply reply = next_reply();
    next_reply();
    expect(next_reply()->integer == 1, "the replica confirms");
    return reply;
  }

 private:
  Reply next_reply() {
    void* raw = nullptr;
    if (redisGetReply(context_.get(), &raw) != REDIS_OK) throw std::runtime_error(context_->errstr);
    Reply reply(static_cast<redisReply*>(raw), freeReplyObject);
    if (reply->type == REDIS_REPLY_ERROR) throw std::runtime_error(reply->str);
    return reply;
  }

  std::unique_ptr<redisContext, decltype(&redisFree)> context_;
};

// A set is a hash, and a queue is one list for each type.
class PeerStore : public Store {
 public:
  PeerStore(const std::vector<int>& ports, bool safe_pops) : safe_pops_(safe_pops) {
    for (int port : ports) script_ = shards_.emplace_back(port).read("SCRIPT LOAD %s", kAdjustScript)->str;
  }

  void create_set(int set) override {
    for (int i = 0; i < kCountersPerSet; ++i) shard(set).write("HSET s%d %d %d", set, i, kInitialCount);
  }

  // Lists need no creation. The write waits for the replica's first synchronisation.
  void create_queue(int queue) override { shard(queue).write("SET q%d 1", queue); }
  void open_all() override {}
  void remove_set(int set) override { shard(set).write("DEL s%d", set); }
  void remove_queue(int queue) override { shard(queue).write("DEL q%d", queue); }

  void adjust(const Triple& triple, int change) override {
    auto [a, b, c] = triple.counters;
    Reply reply =
        shard(triple.set).write("EVALSHA %s 1 s%d %d %d %d %d", script_.c_str(), triple.set, a, b, c, change);
    expect(reply->integer == 1, "the counters suffice");
  }

  Counters read(int set) override {
    Counters counters{};
    for (int i = 0; i < kCountersPerSet; ++i)
      counters[i] = std::stoi(shard(set).read("HGET s%d %d", set, i)->str);
    return counters;
  }

  void send(const Letter& letter) override {
    shard(letter.queue).write("RPUSH q%u:%lu %b", letter.queue, letter.type, &letter, sizeof letter);
  }

  Letter receive(int queue, uint64_t type) override {
    const char* pop = "BLPOP q%d:%lu 0";
    Reply reply =
        safe_pops_ ? shard(queue).write_and_touch(pop, queue, type) : shard(queue).write(pop, queue, type);
    expect(reply->elements == 2 && reply->element[1]->len == sizeof(Letter), "a message keeps its size");
    Letter letter{};
    std::memcpy(&letter, reply->element[1]->str, sizeof letter);
    return letter;
  }

 private:
  Connection& shard(size_t object) { return shards_[object % shards_.size()]; }

  std::vector<Connection> shards_;
  std::string script_;
  bool safe_pops_;
};

}  // namespace

std::unique_ptr<Store> make_peer_store(const std::vector<int>& ports, bool safe_pops) {
  return std::make_unique<PeerStore>(ports, safe_pops);
}

}  // namespace keyspan::bench
