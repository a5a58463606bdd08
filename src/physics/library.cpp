#include "physics/library.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

namespace tidewright::physics {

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
