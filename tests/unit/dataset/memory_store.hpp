// Objects in memory, and a count of what is read of them.
#pragma once

#include <algorithm>
#include <atomic>
#include <map>

#include "platform/objects.hpp"

namespace tidewright::dataset {

class MemoryStore final : public platform::Objects {
 public:
  platform::Object put(const std::string& path, Bytes bytes) {
    contents_[path] = std::move(bytes);
    return {path, contents_[path].size()};
  }

  Result<std::optional<platform::Object>> stat(const std::string& path) override {
    const auto found = contents_.find(path);
    if (found == contents_.end()) return std::nullopt;
    return platform::Object{path, found->second.size()};
  }
  Result<platform::Globbed> glob(const std::string& pattern) override { return platform::Globbed{{pattern}}; }
  Result<> read(const platform::Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    const Bytes& bytes = contents_.at(object.path);
    if (offset > bytes.size() || to.size() > bytes.size() - offset)
      return failure(object.path + " is too short");
    std::copy_n(bytes.begin() + static_cast<std::ptrdiff_t>(offset), to.size(), to.begin());
    bytes_read += to.size();
    ++requests;
    return {};
  }

  std::atomic<std::uint64_t> bytes_read = 0, requests = 0;

 private:
  std::map<std::string, Bytes> contents_;
};

}  // namespace tidewright::dataset
