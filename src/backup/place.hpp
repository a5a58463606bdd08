// Where a back-up lies: a folder, or a prefix in a bucket. Names are relative to it. Safe on any thread.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::backup {

class Place {
 public:
  // As a user gives it. It need not exist.
  static Result<Place> named(const std::string& text);
  explicit Place(std::string root) : root_(std::move(root)) {}

  const std::string& root() const { return root_; }  // absolute, and with no slash at its end
  bool is_in_bucket() const;
  std::string path_of(const std::string& name) const { return root_ + "/" + name; }
  Place inside(const std::string& folder) const { return Place(path_of(folder)); }

  // These four find nothing in a place that does not exist.
  // What cannot be looked up may be a folder, so it is listed too. Reading it then gives the error.
  Result<std::vector<std::string>> folders() const;
  Result<std::map<std::string, std::uint64_t>> files() const;  // with their sizes
  Result<bool> has(const std::string& name) const;
  Result<std::optional<Bytes>> read(const std::string& name) const;

  Result<> create() const;  // its parent must exist
  // Durably, and whole or not at all.
  Result<> write(const std::string& name, const std::vector<ByteView>& pieces) const;
  // Removes what writes that were killed have left.
  void tidy() const;

 private:
  std::string root_;
};

}  // namespace tidewright::backup
