#include "dataset/pages.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/arithmetic.hpp"
#include "base/bytes.hpp"
#include "base/heap.hpp"

namespace tidewright::dataset {

void Pages::Unmap::operator()(float* values) const { ::munmap(values, bytes); }

// Otherwise the heap would keep one job's small slabs, beside the next job's large ones.
Pages::Heap::~Heap() {
  if (bytes_taken > 16 * MiB) trim_heaps();
}

// In any other order the holes could be more than the system allows a process to have.
Pages::Spares::~Spares() {
  std::vector<Mapping> all;
  for (auto& [bytes, mapping] : by_bytes) all.push_back(std::move(mapping));
  std::ranges::sort(all);
  for (Mapping& mapping : all) mapping.reset();
}

// If none has the right size, it frees as much as the new mapping would take beyond the allowance.
Pages::Mapping Pages::take_spare(std::size_t bytes, std::size_t bytes_max) {
  const std::lock_guard lock(spares_->mutex);
  auto& spares = spares_->by_bytes;
  if (const auto spare = spares.lower_bound(bytes); spare != spares.end() && spare->first <= bytes_max)
    return std::move(spares.extract(spare).mapped());
  std::size_t& mapped = spares_->mapped_bytes;
  const std::size_t before = std::exchange(mapped, mapped + bytes);
  for (; mapped > before && mapped + heap_->bytes_in_use > allowed_bytes_ && !spares.empty();
       spares.erase(spares.begin()))
    mapped -= spares.begin()->first;
  return {nullptr, Unmap{bytes}};
}

void Pages::trim() {
  Spares freed;  // once the lock is let go
  const std::lock_guard lock(spares_->mutex);
  auto& spares = spares_->by_bytes;
  while (spares_->mapped_bytes + heap_->bytes_in_use > allowed_bytes_ && !spares.empty()) {
    spares_->mapped_bytes -= spares.begin()->first;
    freed.by_bytes.insert(spares.extract(spares.begin()));
  }
}

// A call to mmap waits for every thread that is filling pages, so we make few.
float* Pages::take_fresh(std::size_t bytes) {
  constexpr std::size_t page_bytes = 4 * KiB, reserve_bytes = 64 * MiB;
  bytes = divide_up(bytes, page_bytes) * page_bytes;
  const std::lock_guard lock(spares_->mutex);
  Mapping& reserve = spares_->reserve;
  if (!reserve || reserve.get_deleter().bytes < bytes) {
    const std::size_t size = std::max(bytes, reserve_bytes);
    void* pages = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    reserve = {static_cast<float*>(pages), Unmap{size}};
  }
  const std::size_t left = reserve.get_deleter().bytes - bytes;
  float* const taken = reserve.release();
  if (left > 0) reserve = {taken + bytes / sizeof(float), Unmap{left}};
  return taken;
}

std::shared_ptr<float> Pages::allocate(std::size_t floats, std::size_t excess_floats_max) {
  std::size_t bytes = floats * sizeof(float);
  if (bytes < 96 * KiB) {
    heap_->bytes_taken += bytes;
    heap_->bytes_in_use += bytes;
    return {new float[floats], [bytes, heap = heap_](const float* values) {
              delete[] values;
              heap->bytes_in_use -= bytes;
            }};
  }
  Mapping mapping = take_spare(bytes, bytes + excess_floats_max * sizeof(float));
  bytes = mapping.get_deleter().bytes;
  if (!mapping) {
    mapping.reset(take_fresh(bytes));
    ::madvise(mapping.get(), bytes, MADV_POPULATE_WRITE);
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
