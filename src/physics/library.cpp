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
      "__cxa_guard_acquire", "__cxa_guard_release", "__cxa_guard_abort", "__libc_single_threaded",
      "__popcountdi2", "__udivti3", "__umodti3", "__muldc3", "__divdc3",
      // To print.
      "printf", "fprintf", "vsnprintf", "puts", "fputs", "putchar", "fputc", "fwrite", "fflush", "stdout",
      "stderr",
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

  // As an attribute can ask for. It then does not call __tls_get_addr.
  bool finds_thread_locals_itself() const {
    const std::optional<Elf64_Shdr> tags = section(".dynamic");
    for (std::size_t at = 0; tags && at < tags->sh_size; at += sizeof(Elf64_Dyn)) {
      const auto tag = load<Elf64_Dyn>(&file_[tags->sh_offset + at]);
      if (tag.d_tag == DT_FLAGS && (tag.d_un.d_val & DF_STATIC_TLS) != 0) return true;
    }
    return !tags;
  }

  Library::ThreadLocals thread_locals(std::uintptr_t base) const {
    for (std::size_t index = 0; index < header_.e_phnum; ++index) {
      const auto segment = load<Elf64_Phdr>(&file_[header_.e_phoff + index * sizeof(Elf64_Phdr)]);
      if (segment.p_type != PT_TLS || (segment.p_filesz == 0 && segment.p_memsz <= heap_thread_local_bytes))
        continue;
      return {segment.p_memsz,
              segment.p_align,
              {std::bit_cast<const std::byte*>(base + segment.p_vaddr), segment.p_filesz}};
    }
    return {};
  }

  // The pages that hold them, which hold nothing else that is written to. Empty, if they are not found.
  std::span<std::byte> globals(std::uintptr_t base) const {
    constexpr std::uintptr_t page_bytes = FencedMemory::page_bytes;
    const std::optional<Elf64_Shdr> first = section(".data"), last = section(".bss");
    if (!first || !last) return {};
    const std::uintptr_t begin = first->sh_addr / page_bytes * page_bytes,
                         end = (last->sh_addr + last->sh_size + page_bytes - 1) / page_bytes * page_bytes;
    return {std::bit_cast<std::byte*>(base + begin), end - begin};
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

void close_at_exit(void* handle, std::span<std::byte> globals) {
  struct Frozen {
    void* handle;
    std::span<std::byte> globals;
  };
  on_exit(
      [](int, void* kept) {
        const std::unique_ptr<Frozen> frozen(static_cast<Frozen*>(kept));
        if (mprotect(frozen->globals.data(), frozen->globals.size(), PROT_READ | PROT_WRITE) == 0)
          dlclose(frozen->handle);
      },
      new Frozen{handle, globals});
}

}  // namespace

std::string Library::path() const { return fmt::format("/proc/self/fd/{}", file_); }

Result<std::unique_ptr<Library>> Library::open(const job::Physics& physics) {
  if (physics.builtin.empty()) {
    Result<std::unique_ptr<Library>> library = open_copy(physics);
    try {
      if (library) (*library)->watchdog_ = std::make_unique<Watchdog>(physics.step_seconds_max);
    } catch (const std::system_error& error) {
      return unavailable(fmt::format("cannot start a thread to watch the physics: {}", error.what()));
    }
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
  link_map* loaded = nullptr;
  if (dlinfo(library->handle_, RTLD_DI_LINKMAP, static_cast<void*>(&loaded)) != 0) return library;
  const Elf elf(physics.library);
  library->globals_ = elf.globals(loaded->l_addr);
  library->thread_locals_ = elf.thread_locals(loaded->l_addr);
  library->is_self_contained_ =
      !library->globals_.empty() && elf.imports_only_the_harmless() && !elf.finds_thread_locals_itself();
  return library;
}

bool Library::set_heap_mode(HeapMode mode) {
  is_frozen_ = mode == HeapMode::frozen;
  const auto set =
      reinterpret_cast<decltype(&tidewright_set_heap_mode)>(dlsym(handle_, "tidewright_set_heap_mode"));
  return set && set(mode) &&
         mprotect(globals_.data(), globals_.size(), is_frozen_ ? PROT_READ : PROT_READ | PROT_WRITE) == 0;
}

bool Library::place_thread_locals(const ThreadLocalPlaces& places) {
  const auto place = reinterpret_cast<decltype(&tidewright_place_thread_locals)>(
      dlsym(handle_, "tidewright_place_thread_locals"));
  return place && place(places);
}

Library::~Library() {
  // Closing it writes to its globals. If they cannot be thawed, that must wait.
  if (is_frozen_ && !set_heap_mode(HeapMode::whole)) {
    close_at_exit(handle_, globals_);
    return;
  }
  if (handle_) {
    dlclose(handle_);
    restore_float_mode();
    // The loader knows a library by its path. If this one stays loaded, no other may get its number.
    if (dlopen(path().c_str(), RTLD_NOW | RTLD_NOLOAD)) return;
  }
  if (file_ >= 0) close(file_);
}

}  // namespace tidewright::physics
