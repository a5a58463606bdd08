#include "base/shared_memory.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "base/arithmetic.hpp"
#include "base/result.hpp"

namespace tidewright {
namespace {

constexpr std::size_t page_bytes = 4 * KiB;
constexpr int madv_collapse = 25;  // since Linux 6.1; glibc 2.36 has no name for it

std::size_t whole_pages(std::size_t bytes) { return divide_up(bytes, page_bytes) * page_bytes; }

struct Register {
  std::mutex mutex;
  std::map<const std::byte*, std::weak_ptr<const SharedMemory>, std::greater<>> by_start;
  std::uint64_t last_id = 0;
};
Register& the_register() {
  static auto* const all = new Register;  // never destroyed, since static objects may hold shared memory
  return *all;
}

// Its size is sealed, so that no other process can take pages away from under this one.
int sized_file(std::size_t bytes) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || bytes > limit.rlim_cur) return -1;  // it would raise SIGXFSZ
  const int file = memfd_create("tidewright", MFD_CLOEXEC | MFD_ALLOW_SEALING);
  if (file < 0) return -1;
  if (ftruncate(file, static_cast<off_t>(bytes)) == 0 &&
      fcntl(file, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) == 0)
    return file;
  close(file);
  return -1;
}

}  // namespace

std::byte* map_aligned(std::size_t bytes, int protection, int flags, int file) {
  constexpr std::size_t unit = SharedMemory::huge_page_bytes;
  bytes = whole_pages(bytes);
  void* const room =
      mmap(nullptr, bytes + unit, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (room == MAP_FAILED) return nullptr;
  const std::size_t before = -reinterpret_cast<std::uintptr_t>(room) % unit;
  std::byte* const start = static_cast<std::byte*>(room) + before;
  if (before > 0) munmap(room, before);
  munmap(start + bytes, unit - before);
  if (mmap(start, bytes, protection, flags | MAP_FIXED | MAP_NORESERVE, file, 0) != MAP_FAILED) return start;
  munmap(start, bytes);
  return nullptr;
}

SharedMemory::SharedMemory(std::size_t bytes, Others others)
    : size_(whole_pages(std::max<std::size_t>(bytes, 1))), file_(sized_file(size_)) {
  data_ =
      map_aligned(size_, PROT_READ | PROT_WRITE, file_ < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, file_);
  TW_CHECK(data_);
  if (file_ < 0 || others == Others::write) return;
  const int writable = file_;
  file_ = open(("/proc/self/fd/" + std::to_string(writable)).c_str(), O_RDONLY | O_CLOEXEC);
  close(writable);
}

std::shared_ptr<SharedMemory> SharedMemory::create(std::size_t bytes, Others others) {
  std::shared_ptr<SharedMemory> memory(new SharedMemory(bytes, others));
  Register& all = the_register();
  const std::lock_guard lock(all.mutex);
  memory->id_ = ++all.last_id;
  if (memory->file_ >= 0) all.by_start[memory->data_] = memory;
  return memory;
}

std::shared_ptr<const SharedMemory> SharedMemory::holding(ByteView bytes) {
  std::shared_ptr<const SharedMemory> memory;  // outlives the lock, which its destructor takes
  Register& all = the_register();
  const std::lock_guard lock(all.mutex);
  if (const auto found = all.by_start.lower_bound(bytes.data()); found != all.by_start.end())
    memory = found->second.lock();
  return memory && memory->offset_of(bytes.data()) + bytes.size() <= memory->size_ ? memory : nullptr;
}

SharedMemory::~SharedMemory() {
  {
    Register& all = the_register();
    const std::lock_guard lock(all.mutex);
    all.by_start.erase(data_);
  }
  discard(0, size_);
  munmap(data_, size_);
  if (file_ >= 0) close(file_);
}

// Most systems give shared memory huge pages only on this request, which needs one page to begin from.
void SharedMemory::populate_huge_page(std::size_t offset) const {
  if (offset + huge_page_bytes > size_) return;
  madvise(data_ + offset, page_bytes, MADV_POPULATE_WRITE);
  madvise(data_ + offset, huge_page_bytes, madv_collapse);
}

void SharedMemory::discard(std::size_t offset, std::size_t bytes) const {
  const std::size_t first = whole_pages(offset), end = (offset + bytes) / page_bytes * page_bytes;
  if (first < end && madvise(data_ + first, end - first, MADV_REMOVE) != 0)
    madvise(data_ + first, end - first, MADV_DONTNEED);
}

}  // namespace tidewright
