// Objects that are files.
#pragma once

#include <map>
#include <mutex>

#include "platform/real/objects/objects.hpp"

namespace tidewright::platform {

class FileStore final : public Objects {
 public:
  explicit FileStore(RestorePatience patience) : patience_(patience) {}

  Result<std::optional<Object>> stat(const std::string& path) override;
  Result<Globbed> glob(const std::string& pattern) override;
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override;
  Result<Object> as_it_is_here(const Object& object) override;

 private:
  struct Sighting {
    Object object;
    std::chrono::steady_clock::time_point since, last;
  };

  Result<> check(const Object& pinned, int descriptor);
  std::chrono::nanoseconds time_left_alone(const Object& found);

  const RestorePatience patience_;
  std::mutex mutex_;
  std::map<std::string, Sighting> differing_;
};

}  // namespace tidewright::platform
