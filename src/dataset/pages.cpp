#include "dataset/pages.hpp"

#include <malloc.h>
#include <sys/mman.h>

#include "base/bytes.hpp"

namespace tidewright::dataset {

void Pages::Unmap::operator()(float* values) const { ::munmap(values, bytes); }

// Otherwise the heap would keep one job's small slabs, beside the next job's large ones.
Pages::Heap::~Heap() {
  if (bytes_taken > 16 * MiB) ::malloc_trim(0);
}

// If none has the right size, it frees as much as the new mapping will take.
Pages::Mapping Pages::take_spare(std::size_t bytes, std::size_t bytes_max) {
  const std::lock_guard lock(spares_->mutex);
  auto& spares = spares_->by_bytes;
  if (const auto spare = spares.lower_bound(bytes); spare != spares.end() && spare->first <= bytes_max)
    return std::move(spares.extract(spare).mapped());
  for (std::size_t freed = 0; freed < bytes && !spares.empty(); spares.erase(spares.begin()))
    freed += spares.begin()->first;
  return {nullptr, Unmap{bytes}};
}

std::shared_ptr<float> Pages::allocate(std::size_t floats, std::size_t excess_floats_max) {
  std::size_t bytes = floats * sizeof(float);
  if (bytes < 128 * KiB) {
    heap_->bytes_taken += bytes;
    return {new float[floats], [heap = heap_](const float* values) { delete[] values; }};
  }
  Mapping mapping = take_spare(bytes, bytes + excess_floats_max * sizeof(float));
  bytes = mapping.get_deleter().bytes;
  if (!mapping) {
    void* pages =
        ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    mapping.reset(static_cast<float*>(pages));
  }
  return {mapping.release(), [bytes, kept = std::weak_ptr(spares_)](float* values) {
            Mapping returned(values, Unmap{bytes});
            if (const auto spares = kept.lock()) {
              const std::lock_guard lock(spares->mutex);
              spares->by_bytes.emplace(bytes, std::move(returned));
            }
          }};
}

}  // namespace tidewright::dataset
