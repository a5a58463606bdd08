#include "physics/library.hpp"

#include <dlfcn.h>
#include <elf.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "physics/float_mode.hpp"

namespace tidewright::physics {
namespace {

bool is_harmless(std::string_view import) {
  constexpr std::string_view whole[] = {
      // What the kit's own code needs.
      "pthread_self", "pthread_sigqueue", "snprintf", "mmap64", "mprotect", "munmap", "__tls_get_addr",
      "free", "realloc", "_Znwm",
      // What a compiler, or the C++ library's headers, call of their own accord.
      "memchr", "memcmp", "memcpy", "memmove", "memset", "strcmp", "strlen", "abort", "__stack_chk_fail",
      "__cxa_guard_acquire", "__cxa_guard_release", "__cxa_guard_abort",
      // To print.
      "printf", "fprintf", "puts", "fputs", "putchar", "fputc", "fwrite", "fflush", "stdout", "stderr",
      // To throw and to catch.
      "__cxa_begin_catch", "__cxa_end_catch", "__cxa_rethrow", "_ZSt9terminatev", "__cxa_allocate_exception",
      "__cxa_free_exception", "__cxa_throw", "__cxa_throw_bad_array_new_length", "_Unwind_Resume",
      "__gxx_personality_v0"};
  constexpr std::string_view parts_of_mangled[] = {
      // The usual exceptions.
      "__throw_", "bad_alloc", "runtime_error", "logic_error", "invalid_argument", "domain_error",
      "out_of_range",
      // What maps, sets and lists do to their own nodes.
      "_Rb_tree_", "_Prime_rehash_policy", "_Hash_bytes", "_List_node_base",
      // operator delete, what describes a type, and the start and end of <iostream>.
      "_ZdlPv", "_ZdaPv", "_ZTI", "class_type_info", "ios_base4Init"};
  return std::ranges::count(whole, import) > 0 ||
         std::ranges::any_of(parts_of_mangled,
                             [&](std::string_view part) { return import.find(part) != import.npos; });
}

// The file of a library that has been loaded, and so is well formed.
class Elf {
 public:
  explicit Elf(ByteView file) : file_(file), header_(load<Elf64_Ehdr>(file.data())) {}

  bool imports_only_the_harmless() const {
    const std::optional<Elf64_Shdr> symbols = section(".dynsym");
    if (!symbols) return false;
    for (std::size_t at = sizeof(Elf64_Sym); at < symbols->sh_size; at += sizeof(Elf64_Sym)) {
      const auto symbol = load<Elf64_Sym>(&file_[symbols->sh_offset + at]);
      const bool needed = symbol.st_shndx == SHN_UNDEF && ELF64_ST_BIND(symbol.st_info) != STB_WEAK;
      if (needed && !is_harmless(name(symbols->sh_link, symbol.st_name))) return false;
    }
    return true;
  }

  bool has_thread_local_variables() const {
    const std::optional<Elf64_Shdr> zeroed = section(".tbss");
    return section(".tdata") || (zeroed && zeroed->sh_size > heap_thread_local_bytes);
  }

  // The pages that hold them, which hold nothing else that is written to. Empty, if they are not found.
  std::span<std::byte> globals(void* handle) const {
    constexpr std::uintptr_t page_bytes = 4 * KiB;
    const std::optional<Elf64_Shdr> first = section(".data"), last = section(".bss");
    link_map* loaded = nullptr;
    if (!first || !last || dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&loaded)) != 0) return {};
    const std::uintptr_t begin = first->sh_addr / page_bytes * page_bytes,
                         end = (last->sh_addr + last->sh_size + page_bytes - 1) / page_bytes * page_bytes;
    return {std::bit_cast<std::byte*>(loaded->l_addr + begin), end - begin};
  }

 private:
  Elf64_Shdr section(std::size_t index) const {
    return load<Elf64_Shdr>(&file_[header_.e_shoff + index * sizeof(Elf64_Shdr)]);
  }
  std::optional<Elf64_Shdr> section(std::string_view wanted) const {
    for (std::size_t index = 0; index < header_.e_shnum; ++index) {
      if (name(header_.e_shstrndx, section(index).sh_name) == wanted) return section(index);
    }
    return std::nullopt;
  }
  std::string_view name(std::size_t table, std::size_t offset) const {
    return reinterpret_cast<const char*>(&file_[section(table).sh_offset + offset]);
  }

  ByteView file_;
  Elf64_Ehdr header_;
};

}  // namespace

std::string Library::path() const { return fmt::format("/proc/self/fd/{}", file_); }

Result<std::unique_ptr<Library>> Library::open(const job::Physics& physics) {
  if (physics.builtin.empty()) {
    Result<std::unique_ptr<Library>> library = open_copy(physics);
    if (library) (*library)->watchdog_ = std::make_unique<Watchdog>(physics.step_seconds_max);
    return library;
  }
  std::unique_ptr<Library> library(new Library);
  library->entry_ = builtin_named(physics.builtin);
  if (!library->entry_) return failure(fmt::format("there is no built-in physics '{}'", physics.builtin));
  return library;
}

Result<std::unique_ptr<Library>> Library::open_copy(const job::Physics& physics) {
  std::unique_ptr<Library> library(new Library);
  // From memory, so that a full or noexec disk does not matter.
  library->file_ = memfd_create("physics", MFD_CLOEXEC);
  if (library->file_ < 0 ||
      write(library->file_, physics.library.data(), physics.library.size()) != std::ssize(physics.library)) {
    return unavailable(fmt::format("cannot hold the physics in memory: {}", std::strerror(errno)));
  }
  library->handle_ = dlopen(library->path().c_str(), RTLD_NOW | RTLD_LOCAL);
  restore_float_mode();  // its globals' constructors have run
  if (!library->handle_) return failure(fmt::format("cannot load the physics: {}", dlerror()));
  const auto entry =
      reinterpret_cast<const detail::Entry* (*)()>(dlsym(library->handle_, "tidewright_physics"));
  if (!entry) return failure("the file names no physics; end it with TIDEWRIGHT_PHYSICS(YourType)");
  library->entry_ = entry();
  const Elf elf(physics.library);
  library->globals_ = elf.globals(library->handle_);
  library->is_self_contained_ =
      !library->globals_.empty() && elf.imports_only_the_harmless() && !elf.has_thread_local_variables();
  return library;
}

bool Library::set_heap_mode(HeapMode mode) {
  is_frozen_ = mode == HeapMode::frozen;
  const auto set =
      reinterpret_cast<decltype(&tidewright_set_heap_mode)>(dlsym(handle_, "tidewright_set_heap_mode"));
  return set && set(mode) &&
         mprotect(globals_.data(), globals_.size(), is_frozen_ ? PROT_READ : PROT_READ | PROT_WRITE) == 0;
}

Library::~Library() {
  if (is_frozen_) set_heap_mode(HeapMode::whole);  // closing it writes to its globals
  if (handle_) {
    dlclose(handle_);
    restore_float_mode();
    // The loader knows a library by its path. If this one stays loaded, no other may get its number.
    if (dlopen(path().c_str(), RTLD_NOW | RTLD_NOLOAD)) return;
  }
  if (file_ >= 0) close(file_);
}

}  // namespace tidewright::physics
