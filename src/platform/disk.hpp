// One flat folder of append-only files. Changes are carried out in the order asked; a read sees
// every change that has been answered, and does not wait behind the others.
// Callers bound what they have outstanding.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/result.hpp"
#include "base/shared_view.hpp"

namespace tidewright::platform {

class Disk {
 public:
  struct File {
    std::string name;
    std::uint64_t size = 0;
    std::uint64_t edition = 0;  // another one, once the file has been changed or replaced
  };
  static constexpr std::uint64_t unshared_bytes_max = 64 * MiB;
  template <class T = void>
  using Done = std::function<void(Result<T>)>;

  virtual ~Disk() = default;
  virtual void list(Done<std::vector<File>> done) = 0;
  // Fewer bytes than asked for only at the end of the file.
  virtual void read(const std::string& name, std::uint64_t offset, std::size_t size, Done<Bytes> done) = 0;
  // Makes the next read of these synced bytes come from the device, and not from a cache.
  virtual void uncache(const std::string& /*name*/, std::uint64_t /*offset*/, std::size_t /*size*/) {}
  // Reads these synced bytes from the device, and leaves none in a cache. Unless that fails, `look` is called
  // with them before `done`, on any thread. They are fewer than asked for only at the end of the file.
  virtual void inspect(const std::string& name, std::uint64_t offset, std::size_t size,
                       std::function<void(ByteView)> look, Done<> done) = 0;
  // Creates the file if need be. After an error any part of `bytes` may have been written.
  // Hard links to the file do not see it, unless the file has over `unshared_bytes_max`.
  virtual void append(const std::string& name, SharedView bytes, Done<> done) = 0;
  // Makes the file's name and earlier appends survive a power loss. After an error those appends
  // may be lost even if a later sync succeeds, and even though they can still be read.
  // It fails, once, if another program has removed, moved or resized the file since this Disk first
  // appended to it or synced it: what was appended then does not lie where its writer thinks.
  virtual void sync(const std::string& name, Done<> done) = 0;
  virtual void remove(const std::string& name, Done<> done) = 0;
  virtual std::uint64_t free_bytes() const = 0;
  // With the room that is spared for others, such as etcd.
  virtual std::uint64_t all_free_bytes() const = 0;
  struct Volume {
    std::uint64_t id = 0;  // folders of one machine with the same id share their room, unless it is 0
    std::uint64_t cache_bytes = 0;  // the most that this node's cache would give back

    bool operator==(const Volume&) const = default;
  };
  virtual Volume volume() const { return {}; }
};

}  // namespace tidewright::platform
