#include "spread/ends/likeness.h"

#include <cpuid.h>
#include <fmt/format.h>
#include <sys/auxv.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "shim/runtime/kernel.h"
#include "tracer/process.h"

namespace keyspan::spread {
namespace {

struct Leaf {
  uint32_t a = 0, b = 0, c = 0, d = 0;
};

Leaf ask_processor(uint32_t leaf, uint32_t part = 0) {
  Leaf answer;
  __get_cpuid_count(leaf, part, &answer.a, &answer.b, &answer.c, &answer.d);
  return answer;
}

}  // namespace

std::string describe_machine() {
  constexpr uint32_t kHasXgetbv = 1 << 27;
  constexpr uint32_t kInstructions = 0x03c1'411c;  // of leaf 7's edx, whose other bits come with microcode
  const Leaf basic = ask_processor(1);
  const Leaf later = ask_processor(7);
  const Leaf extended = ask_processor(0x8000'0001);
  uint32_t enabled = 0;
  if ((basic.c & kHasXgetbv) != 0) asm("xgetbv" : "=a"(enabled) : "c"(0) : "edx");
  std::string text = fmt::format("{:x} {:x} {:x} {:x} {:x} {:x} {:x} {:x} {:x} {}", basic.c, basic.d, later.b,
                                 later.c, later.d & kInstructions, ask_processor(7, 1).a, extended.c,
                                 extended.d, enabled, ask_processor(0xd).b);
  const uint64_t vdso = getauxval(AT_SYSINFO_EHDR);
  for (const tracer::Mapping& part : tracer::mappings_of(getpid())) {
    if (!is_kernels(part.name)) continue;
    const std::string_view code(reinterpret_cast<const char*>(vdso),
                                part.start == vdso ? part.end - vdso : 0);
    text += fmt::format(" {} {} {} {:x}", part.name, vdso - part.start, part.end - part.start,
                        XXH3_64bits(code.data(), code.size()));
  }
  return text;
}

Digest digest_of(const Chunk& chunk) {
  const uint64_t places = uint64_t{chunk.pages} << chunk.start % Chunk::kSize / shim::kPageSize;
  const XXH128_hash_t hash = XXH3_128bits(chunk.bytes.data(), chunk.bytes.size());
  return {hash.low64, hash.high64 ^ places};
}

Digest digest_of(int file, const Area& area) {
  std::array<char, 64 << 10> piece;
  XXH3_state_t state;
  XXH3_128bits_reset(&state);
  for (uint64_t done = 0, size = 1; done < area.size() && size != 0; done += size) {
    size = os::must(pread(file, piece.data(), std::min(piece.size(), area.size() - done),
                          static_cast<off_t>(area.offset + done)),
                    "cannot read a file that it maps");
    XXH3_128bits_update(&state, piece.data(), size);
  }
  const XXH128_hash_t hash = XXH3_128bits_digest(&state);
  return {hash.low64, hash.high64};
}

}  // namespace keyspan::spread
