// Memory that this process writes, and that a worker process can be given to map.
#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.hpp"

namespace tidewright {

// Safe on any thread. It begins as zeros, and takes room only as it is written.
class SharedMemory {
 public:
  enum class Others { read, write };  // what a process that is given file() can do, however it tries
  static constexpr std::size_t huge_page_bytes = 2 * MiB;

  // If the process has run out of descriptors, the memory is private: it has no file().
  static std::shared_ptr<SharedMemory> create(std::size_t bytes, Others others = Others::read);
  // The one with a file that holds these bytes, or null. What is in none must be copied for a worker.
  static std::shared_ptr<const SharedMemory> holding(ByteView bytes);
  // The room is given back at once, even if others still map it.
  ~SharedMemory();
  SharedMemory(const SharedMemory&) = delete;

  std::byte* data() const { return data_; }  // at the start of a huge page
  std::size_t size() const { return size_; }
  std::size_t offset_of(const void* inside) const { return static_cast<const std::byte*>(inside) - data_; }
  int file() const { return file_; }        // or -1
  std::uint64_t id() const { return id_; }  // never 0, and never used again in this process

  // Takes room for the huge page at this offset now, in one piece if the kernel can.
  void populate_huge_page(std::size_t offset) const;
  // Gives back the room of the whole pages in a range. They read as zeros again.
  void discard(std::size_t offset, std::size_t bytes) const;

 private:
  SharedMemory(std::size_t bytes, Others others);

  std::byte* data_ = nullptr;
  const std::size_t size_;
  int file_ = -1;
  std::uint64_t id_ = 0;
};

// mmap() at the start of a huge page, without which the kernel uses none. Null if it fails.
std::byte* map_aligned(std::size_t bytes, int protection, int flags, int file);

}  // namespace tidewright
