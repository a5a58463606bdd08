// What a finished Zarr export consists of. By this one rule an export decides whether it may replace a store,
// in a folder or in a bucket.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/result.hpp"

namespace tidewright::exports {

// The text of one of a store's JSON documents.
std::string document_text(const nlohmann::ordered_json& json);
bool is_chunk_name(std::string_view name);  // such as "x/3.0"

// All that an export wrote, by names relative to its store.
struct StoreContents {
  std::map<std::string, std::string> documents;  // their texts, .zmetadata included
  std::vector<std::string> chunks;
  bool has_checksums = true;  // versions before 0.13.0 put none in their chunks

  // From the text of a .zmetadata. Nothing unless an export wrote that, with at most so many chunks.
  static std::optional<StoreContents> of(const std::string& metadata, std::size_t chunks_max = SIZE_MAX);
};

// A store as it is now. Its functions may be called on several threads at once.
struct FoundStore {
  std::map<std::string, std::uint64_t> sizes;  // of its files, by name
  std::function<Result<std::string>(const std::string& name, std::size_t bytes)> read_start;
  std::function<bool(const std::string& name)> predates_metadata;  // false if that is not known
  std::size_t reads_at_once = 1;
};

// Whether an export wrote the store, and nothing has been added, changed or removed since. An error in
// reading it is an error, and no verdict.
Result<bool> is_as_exported(const FoundStore& store);
Result<bool> is_as_exported(const std::filesystem::path& folder);

}  // namespace tidewright::exports
