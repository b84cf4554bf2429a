#include "cli/profile/symbols.h"

#include <cxxabi.h>
#include <dwarf.h>
#include <elfutils/libdwfl.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <span>

#include "cli/files.h"
#include "os/fd.h"

namespace keyspan::cli {
namespace {

namespace fs = std::filesystem;
using profile::Module;
using profile::Stack;

constexpr size_t kMostFrames = 4;
constexpr size_t kMostUnwound = 16;
constexpr size_t kMostImages = 16;  // each keeps its files open
constexpr char kShim[] = "libkeyspan.so";

// DWARF's numbers for them.
constexpr int kFramePointer = 6;
constexpr int kStackPointer = 7;

template <class T>
using Allocated = std::unique_ptr<T, decltype([](T* memory) { std::free(memory); })>;

std::string name_of(const Module& module) { return fs::path(module.path).filename(); }

// The shim has another path inside a node.
os::Fd open_module(const Module& module) {
  const fs::path path = name_of(module) == kShim
                            ? sibling_program("keyspan").parent_path().parent_path() / "lib" / kShim
                            : fs::path(module.path);
  std::error_code error;
  if (!fs::is_regular_file(path, error)) return {};
  os::Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  std::array<char, profile::kFingerprintBytes> head{};
  const bool matches =
      pread(file.get(), head.data(), head.size(), 0) > 0 && profile::fingerprint(head) == module.fingerprint;
  return matches ? std::move(file) : os::Fd();
}

std::string demangled(const char* name) {
  const Allocated<char> plain(std::string_view(name).starts_with("_Z")
                                  ? abi::__cxa_demangle(name, nullptr, nullptr, nullptr)
                                  : nullptr);
  return plain ? plain.get() : name;
}

Dwarf_Word number_of(Dwarf_Die& entry, unsigned attribute) {
  Dwarf_Attribute found;
  Dwarf_Word number = 0;
  dwarf_formudata(dwarf_attr(&entry, attribute, &found), &number);
  return number;
}

// Adds a frame for each inlined call around the address, and leaves `frame` at the outermost one's place.
void add_inlined(Dwfl_Module* module, uint64_t address, Frame& frame, std::vector<Frame>& frames) {
  Dwarf_Addr bias = 0;
  Dwarf_Die* unit = dwfl_module_addrdie(module, address, &bias);
  Dwarf_Files* files = nullptr;
  Dwarf_Die* found = nullptr;
  if (unit == nullptr || dwarf_getsrcfiles(unit, &files, nullptr) != 0 ||
      dwarf_getscopes(unit, address - bias, &found) <= 0)
    return;
  const Allocated<Dwarf_Die> innermost(found);
  const int count = dwarf_getscopes_die(innermost.get(), &found);
  if (count <= 0) return;
  const Allocated<Dwarf_Die> scopes(found);
  for (Dwarf_Die& scope : std::span(scopes.get(), count)) {
    if (dwarf_tag(&scope) != DW_TAG_inlined_subroutine) continue;
    const char* name = dwarf_diename(&scope);
    frames.push_back({name != nullptr ? name : "?", frame.module, frame.file, frame.line});
    const char* file = dwarf_filesrc(files, number_of(scope, DW_AT_call_file), nullptr, nullptr);
    frame.file = file != nullptr ? file : "";
    frame.line = static_cast<int>(number_of(scope, DW_AT_call_line));
  }
}

}  // namespace

// The modules of one process, or of several that were forked from one.
class Symbols::Image {
 public:
  explicit Image(std::vector<Module> modules) : modules_(std::move(modules)) {
    // These look only in the system's folder. A file beside a user's program could be a FIFO.
    static constexpr Dwfl_Callbacks kFiles{.find_elf = dwfl_build_id_find_elf,
                                           .find_debuginfo = dwfl_build_id_find_debuginfo};
    static constexpr Dwfl_Thread_Callbacks kThread{
        .next_thread = next_thread, .memory_read = read_word, .set_initial_registers = set_registers};
    dwfl_.reset(dwfl_begin(&kFiles));
    for (const Module& module : modules_) {
      os::Fd file = open_module(module);
      const char* path = module.path.c_str();
      if (file && dwfl_report_elf(dwfl_.get(), path, path, file.get(), module.start, false) != nullptr)
        file.release();
    }
    dwfl_report_end(dwfl_.get(), nullptr, nullptr);
    dwfl_attach_state(dwfl_.get(), nullptr, kThreadId, &kThread, this);
  }

  std::vector<Frame> frames(const Stack& stack) {
    stack_ = &stack;
    addresses_.clear();
    dwfl_getthread_frames(dwfl_.get(), kThreadId, on_frame, this);  // fails where the sample ends
    if (addresses_.empty()) addresses_.push_back(stack.top.pc);
    std::vector<Frame> frames;
    for (const uint64_t address : addresses_) {
      const auto module = std::ranges::find_if(
          modules_, [&](const Module& each) { return each.start <= address && address < each.end; });
      if (module == modules_.end()) break;
      if (name_of(*module) != kShim && !is_stub(address)) describe(*module, address, frames);
      if (frames.size() >= kMostFrames || (!frames.empty() && frames.back().function == "main")) break;
    }
    frames.resize(std::min(frames.size(), kMostFrames));
    return frames;
  }

 private:
  static constexpr pid_t kThreadId = 1;

  // One that only jumps to a library's function.
  bool is_stub(uint64_t address) const {
    Dwfl_Module* module = dwfl_addrmodule(dwfl_.get(), address);
    Dwarf_Addr bias = 0;
    Elf_Scn* section = module != nullptr ? dwfl_module_address_section(module, &address, &bias) : nullptr;
    GElf_Shdr header{};
    // Only the sections of stubs have entries of one size.
    return section != nullptr && gelf_getshdr(section, &header) != nullptr && header.sh_entsize != 0;
  }

  void describe(const Module& module, uint64_t address, std::vector<Frame>& frames) {
    Frame frame{fmt::format("{:#x}", address - module.bias), name_of(module)};
    if (Dwfl_Module* known = dwfl_addrmodule(dwfl_.get(), address)) {
      if (const char* name = dwfl_module_addrname(known, address)) frame.function = demangled(name);
      Dwfl_Line* line = dwfl_module_getsrc(known, address);
      if (const char* file = dwfl_lineinfo(line, nullptr, &frame.line, nullptr, nullptr, nullptr)) {
        frame.file = file;
        add_inlined(known, address, frame, frames);
      }
    }
    frames.push_back(std::move(frame));
  }

  static pid_t next_thread(Dwfl* /*dwfl*/, void* image, void** thread) {
    return std::exchange(*thread, image) == nullptr ? kThreadId : 0;
  }

  // The words that were left out are data, whose values do not matter.
  static bool read_word(Dwfl* /*dwfl*/, Dwarf_Addr address, Dwarf_Word* word, void* image) {
    const Stack& stack = *static_cast<Image*>(image)->stack_;
    const uint64_t offset = address - stack.top.sp;
    const auto found = offset <= UINT32_MAX ? stack.words.find(offset) : stack.words.end();
    *word = found != stack.words.end() ? found->second : 0;
    return true;
  }

  static bool set_registers(Dwfl_Thread* thread, void* image) {
    const programs::CallSite& top = static_cast<Image*>(image)->stack_->top;
    dwfl_thread_state_register_pc(thread, top.pc);
    return dwfl_thread_state_registers(thread, kFramePointer, 1, &top.bp) &&
           dwfl_thread_state_registers(thread, kStackPointer, 1, &top.sp);
  }

  // A return address is that of the instruction after the call.
  static int on_frame(Dwfl_Frame* frame, void* image) {
    std::vector<uint64_t>& addresses = static_cast<Image*>(image)->addresses_;
    Dwarf_Addr address = 0;
    bool is_exact = false;
    if (!dwfl_frame_pc(frame, &address, &is_exact)) return DWARF_CB_ABORT;
    addresses.push_back(is_exact ? address : address - 1);
    return addresses.size() < kMostUnwound ? DWARF_CB_OK : DWARF_CB_ABORT;
  }

  const std::vector<Module> modules_;
  std::unique_ptr<Dwfl, void (*)(Dwfl*)> dwfl_{nullptr, dwfl_end};
  const Stack* stack_ = nullptr;  // that is being unwound
  std::vector<uint64_t> addresses_;
};

Symbols::Symbols() = default;
Symbols::~Symbols() = default;

std::vector<Frame> Symbols::frames(const std::vector<Module>& modules, const Stack& stack) {
  if (images_.size() == kMostImages && !images_.contains(modules)) images_.clear();
  std::unique_ptr<Image>& image = images_[modules];
  if (!image) image = std::make_unique<Image>(modules);
  return image->frames(stack);
}

}  // namespace keyspan::cli
