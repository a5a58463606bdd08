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

namespace tidewright::physics {
namespace {

bool is_harmless(std::string_view import) {
  // What the kit's own code needs, and what a compiler calls of its own accord.
  constexpr std::string_view plain[] = {"pthread_self", "pthread_sigqueue", "snprintf", "memcmp",
                                        "memcpy",       "memmove",          "memset",   "strlen",
                                        "abort",        "__stack_chk_fail", "mprotect", "munmap"};
  // To throw, though not to catch, since what is thrown fails the job.
  constexpr std::string_view throwing[] = {"__cxa_allocate_exception", "__cxa_free_exception", "__cxa_throw",
                                           "_Unwind_Resume", "__gxx_personality_v0"};
  // Parts of mangled names: the usual exceptions, and the start and end of <iostream>.
  constexpr std::string_view parts[] = {"runtime_error", "logic_error",  "invalid_argument",
                                        "domain_error",  "out_of_range", "ios_base4Init"};
  return std::ranges::count(plain, import) > 0 || std::ranges::count(throwing, import) > 0 ||
         std::ranges::any_of(parts, [&](std::string_view part) { return import.find(part) != import.npos; });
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

  std::optional<ByteView> globals(void* handle) const {
    const std::optional<Elf64_Shdr> first = section(".data"), last = section(".bss");
    link_map* loaded = nullptr;
    if (!first || !last || dlinfo(handle, RTLD_DI_LINKMAP, static_cast<void*>(&loaded)) != 0)
      return std::nullopt;
    return ByteView(std::bit_cast<const std::byte*>(loaded->l_addr + first->sh_addr),
                    last->sh_addr + last->sh_size - first->sh_addr);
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
  std::unique_ptr<Library> library(new Library);
  if (!physics.builtin.empty()) {
    library->entry_ = builtin_named(physics.builtin);
    if (!library->entry_) return failure(fmt::format("there is no built-in physics '{}'", physics.builtin));
    return library;
  }
  // From memory, so that a full or noexec disk does not matter.
  library->file_ = memfd_create("physics", MFD_CLOEXEC);
  if (library->file_ < 0 ||
      write(library->file_, physics.library.data(), physics.library.size()) != std::ssize(physics.library)) {
    return unavailable(fmt::format("cannot hold the physics in memory: {}", std::strerror(errno)));
  }
  library->handle_ = dlopen(library->path().c_str(), RTLD_NOW | RTLD_LOCAL);
  if (!library->handle_) return failure(fmt::format("cannot load the physics: {}", dlerror()));
  const auto entry =
      reinterpret_cast<const detail::Entry* (*)()>(dlsym(library->handle_, "tidewright_physics"));
  if (!entry) return failure("the file names no physics; end it with TIDEWRIGHT_PHYSICS(YourType)");
  library->entry_ = entry();
  if (const Elf elf(physics.library); elf.imports_only_the_harmless())
    library->globals_ = elf.globals(library->handle_);
  library->watchdog_ = std::make_unique<Watchdog>(physics.step_seconds_max);
  return library;
}

Library::~Library() {
  if (handle_) {
    dlclose(handle_);
    // The loader knows a library by its path. If this one stays loaded, no other may get its number.
    if (dlopen(path().c_str(), RTLD_NOW | RTLD_NOLOAD)) return;
  }
  if (file_ >= 0) close(file_);
}

}  // namespace tidewright::physics
