#include "sysv/snapshots/record_stream.h"

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/blocks.h"
#include "base/codec.h"

namespace keyspan::snapshot {
namespace {

constexpr std::string_view kMagic = "keyspan snapshot";

uint64_t checksum_of(const Bytes& body, uint64_t previous) {
  XXH3_state_t state{};
  XXH3_64bits_reset_withSeed(&state, previous);
  for (const absl::string_view chunk : body.Chunks()) XXH3_64bits_update(&state, chunk.data(), chunk.size());
  return XXH3_64bits_digest(&state);
}

}  // namespace

RecordWriter::RecordWriter(uint64_t number, Sink sink) : sink_(std::move(sink)), checksum_(number) {
  Bytes start = copy_bytes(kMagic.data(), kMagic.size());
  start.Append(encode(kFormatVersion));
  sink_(start);
}

void RecordWriter::write(const Record& record) {
  const Bytes body = encode(record);
  checksum_ = checksum_of(body, checksum_);
  Bytes framed = encode(std::pair(static_cast<uint32_t>(body.size()), checksum_));
  framed.Append(body);
  sink_(framed);
}

RecordReader::RecordReader(uint64_t number, Source source) : source_(std::move(source)), checksum_(number) {
  std::string magic(kMagic.size(), '\0');
  read(magic.data(), magic.size());
  if (magic != kMagic) throw std::runtime_error("is no file of a snapshot");
  uint32_t version = 0;
  read(&version, sizeof version);
  if (version != kFormatVersion)
    throw std::runtime_error(
        fmt::format("has format {}, and this release reads only {}", version, kFormatVersion));
}

std::optional<Record> RecordReader::next() {
  uint32_t size = 0;
  uint64_t checksum = 0;
  read(&size, sizeof size);
  read(&checksum, sizeof checksum);
  if (size == 0 || size > kLargestRecord) throw std::runtime_error("is damaged");
  Block block = allocate_block(size);
  read(block.get(), size);
  const Bytes body = share(std::move(block), size);
  checksum_ = checksum_of(body, checksum_);
  std::optional<Record> record = checksum == checksum_ ? decode<Record>(body) : std::nullopt;
  if (!record) throw std::runtime_error("is damaged");
  if (!std::holds_alternative<End>(*record)) return record;
  if (char extra = 0; source_({&extra, 1}) != 0) throw std::runtime_error("goes on after its end");
  return std::nullopt;
}

void RecordReader::read(void* data, size_t size) {
  if (source_({static_cast<char*>(data), size}) != size) throw std::runtime_error("is cut short");
}

}  // namespace keyspan::snapshot
