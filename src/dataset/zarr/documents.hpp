// Fetches a Zarr store's JSON documents, and tells one that is absent from one that is denied or away.
#pragma once

#include <set>

#include "dataset/container.hpp"

namespace tidewright::dataset::zarr {

Result<bool> is_store(platform::Objects& objects, const std::string& path);

// While a store is away, all its keys seem absent. So they are asked about again once it is seen to be there.
Result<> confirm_absent(platform::Objects& objects, const std::string& path,
                        const std::vector<std::string>& keys);

// Those of the keys that are there. A store that may not be listed may deny what it lacks, and is believed
// if its consolidated metadata agrees.
Result<std::vector<std::string>> present_among(platform::Objects& objects, const std::string& path,
                                               const std::vector<std::string>& keys,
                                               bool are_unconsolidated = false);

// A pattern for all that a folder holds.
std::string pattern_within(const std::string& folder);

class Documents {
 public:
  Documents(platform::Objects& objects, std::string path) : objects_(objects), path_(std::move(path)) {}

  // Call it first.
  Result<> find_version();
  bool is_version_3() const { return is_version_3_; }
  std::string key_of(const std::string& array) const {
    return array + (is_version_3_ ? "/zarr.json" : "/.zarray");
  }

  Result<std::optional<platform::Object>> find(const std::string& key);
  Result<std::optional<std::string>> read(const std::string& key);
  // Reads those arrays' short documents side by side. Any other is left to read().
  void read_ahead(std::span<const std::string> names);

  // The keys that were not found.
  const std::vector<std::string>& absent() const { return absent_; }
  void note_absent(const std::string& key) { absent_.push_back(key); }

  // What `work` throws is blamed on that document.
  Result<> interpreting(const std::string& key, const auto& work) const {
    try {
      work();
      return {};
    } catch (const std::exception& error) {
      return damaged(path_ + "/" + key, error.what());
    }
  }

 private:
  bool is_left_out(const std::string& key);

  platform::Objects& objects_;
  const std::string path_;
  bool is_version_3_ = false, has_sought_consolidated_ = false;
  std::set<std::string> consolidated_keys_;
  std::vector<std::string> absent_;
  std::map<std::string, std::string> read_ahead_;  // by key
};

}  // namespace tidewright::dataset::zarr
