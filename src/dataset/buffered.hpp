// A store through which many small reads of one object's metadata become a few requests. For one thread.
#pragma once

#include <map>

#include "field/files.hpp"

namespace tidewright::dataset {

class Buffered final : public platform::Objects {
 public:
  // GRIB has a few hundred bytes of metadata before each field, and the others have theirs in clusters.
  explicit Buffered(platform::Objects& store, field::Format format = field::Format::netcdf)
      : store_(store), file_block_bytes_(format == field::Format::grib ? 512 : 4 * KiB) {}

  // These three only pass the call on, so they are safe on any thread.
  Result<std::optional<platform::Object>> stat(const std::string& path) override { return store_.stat(path); }
  Result<std::vector<platform::Object>> list(const std::string& folder) override {
    return store_.list(folder);
  }
  Result<std::vector<std::string>> glob(const std::string& pattern) override { return store_.glob(pattern); }

  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override;

 private:
  platform::Objects& store_;
  const std::uint64_t file_block_bytes_;
  platform::Object object_;
  std::map<std::uint64_t, Bytes> blocks_;  // of object_, by offset
};

}  // namespace tidewright::dataset
