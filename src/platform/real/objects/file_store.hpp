// Objects that are files.
#pragma once

#include "platform/real/objects/copies.hpp"
#include "platform/real/objects/restorations.hpp"
#include "platform/real/objects/samples.hpp"

namespace tidewright::platform {

// After a call on the path has failed: an error, unless that shows for certain that it does not exist.
// A dangling link is something that is away, and must not pass for something that never was.
Result<> check_absence(const std::string& path, int error = errno);

class FileStore final : public Objects {
 public:
  explicit FileStore(RestorePatience patience) : restorations_(patience) {}

  Result<std::optional<Object>> stat(const std::string& path) override;
  Result<Globbed> glob(const std::string& pattern) override;
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override;
  Result<Object> as_it_is_here(const Object& object) override;
  std::optional<Sighting> sight(const std::string& path) override;
  std::uint64_t identity_of(const std::string& path) override { return identity_of_file(path); }

 private:
  // Returns the file's edition, if it may be read as the pinned one.
  Result<std::uint32_t> check(const Object& pinned, int descriptor);
  Result<> check_history(const Object& pinned, const struct stat& status);

  Restorations restorations_;
  Editions editions_;
};

}  // namespace tidewright::platform
