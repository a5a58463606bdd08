// One stretch of memory on huge pages, handed out first fit. Reusing it spares a page fault for
// every 4 KiB of every brick, and the huge pages spare most TLB misses while stepping.
#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <mutex>

namespace tidewright::supply {

class Arena : public std::enable_shared_from_this<Arena> {
 public:
  explicit Arena(std::size_t bytes);
  ~Arena();
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // Null if no gap is large enough. The room is given back, on any thread, with the last pointer.
  std::shared_ptr<float> allocate(std::size_t bytes);

 private:
  void release(std::size_t offset, std::size_t bytes);

  std::size_t bytes_;
  void* mapping_;
  std::byte* base_ = nullptr;
  std::mutex mutex_;
  std::map<std::size_t, std::size_t> gaps_;  // offset, size
};

}  // namespace tidewright::supply
