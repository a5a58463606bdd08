// Objects that are files.
#pragma once

#include "platform/real/objects/restorations.hpp"

namespace tidewright::platform {

class FileStore final : public Objects {
 public:
  explicit FileStore(RestorePatience patience) : restorations_(patience) {}

  Result<std::optional<Object>> stat(const std::string& path) override;
  Result<Globbed> glob(const std::string& pattern) override;
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override;
  Result<Object> as_it_is_here(const Object& object) override;

 private:
  Result<> check(const Object& pinned, int descriptor);

  Restorations restorations_;
};

}  // namespace tidewright::platform
