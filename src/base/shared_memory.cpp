#include "base/shared_memory.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <map>
#include <mutex>

#include "base/result.hpp"

namespace tidewright {
namespace {

std::mutex mutex;
std::map<const char*, SharedPlace, std::greater<>> mappings;
std::uint64_t mappings_made = 0;

}  // namespace

bool physics_runs_in_child() { return std::getenv("TIDEWRIGHT_PHYSICS_IN_CHILD") != nullptr; }

void* map_shared(std::size_t bytes) {
  const int file = memfd_create("bricks", MFD_CLOEXEC);
  TW_CHECK(file >= 0 && ftruncate(file, static_cast<off_t>(bytes)) == 0);
  void* mapping = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  const std::lock_guard lock(mutex);
  mappings[static_cast<char*>(mapping)] = {++mappings_made, file, bytes};
  return mapping;
}

void forget_shared(void* mapping) {
  const std::lock_guard lock(mutex);
  if (const auto entry = mappings.extract(static_cast<char*>(mapping))) close(entry.mapped().file);
}

std::optional<SharedPlace> shared_place_of(const void* address) {
  const std::lock_guard lock(mutex);
  const auto found = mappings.lower_bound(static_cast<const char*>(address));
  if (found == mappings.end()) return std::nullopt;
  SharedPlace place = found->second;
  place.offset = static_cast<const char*>(address) - found->first;
  return place.offset < place.file_bytes ? std::optional(place) : std::nullopt;
}

}  // namespace tidewright
