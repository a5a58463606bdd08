#include "export/exported_store.hpp"

#include <fmt/format.h>

#include <atomic>
#include <cstring>

#include "base/arithmetic.hpp"
#include "export/schema.hpp"
#include "platform/real/files.hpp"
#include "platform/real/transfers.hpp"

namespace tidewright::exports {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr std::uint64_t metadata_bytes_max = 64 * MiB;
constexpr std::size_t frame_header_bytes = 5;

// An export's chunk is a Zstandard frame with a checksum (RFC 8878). Other programs go by the compressor's
// settings in .zarray, which ask for none.
bool has_checksum(std::string_view header) {
  constexpr char checksum_flag = 4;
  return header.size() == frame_header_bytes && header.starts_with("\x28\xb5\x2f\xfd") &&
         (header.back() & checksum_flag) != 0;
}

// False if that would make more than `chunks_max`.
bool add_chunks(const std::string& array, const Json& metadata, std::size_t chunks_max,
                std::vector<std::string>& chunks) {
  const auto shape = metadata.at("shape").get<Shape>(), chunk = metadata.at("chunks").get<Shape>();
  if (std::ranges::count(shape, 0U) > 0) return true;
  if (shape.empty() || shape.size() != chunk.size() || std::ranges::count(chunk, 0U) > 0) return false;
  for (Shape place(shape.size()); chunks.size() < chunks_max;) {
    chunks.push_back(fmt::format("{}/{}", array, fmt::join(place, ".")));
    for (std::size_t d = place.size() - 1; ++place[d] == divide_up(shape[d], chunk[d]); --d) {
      if (d == 0) return true;
      place[d] = 0;
    }
  }
  return false;
}

}  // namespace

// A physics file need not be valid UTF-8, and zarr 2 reads only ASCII.
std::string document_text(const Json& json) {
  return json.dump(1, ' ', true, Json::error_handler_t::replace);
}

bool is_chunk_name(std::string_view name) {
  const std::size_t slash = name.find('/');
  return slash != name.npos && name.find_first_not_of("0123456789.", slash + 1) == name.npos;
}

std::optional<StoreContents> StoreContents::of(const std::string& metadata, std::size_t chunks_max) try {
  // Other programs copy an export's attributes, so those prove nothing. But none lays out its text like this.
  if (!metadata.starts_with("{\n \"zarr_consolidated_format\": 1,\n \"metadata\": {\n")) return std::nullopt;
  const Json files = Json::parse(metadata).at("metadata");
  if (!files.at(".zattrs").contains("tidewright_complete")) return std::nullopt;
  const std::string history = files.at(".zattrs").value("history", "");  // it ends with the version
  StoreContents contents{
      .documents = {{".zmetadata", metadata}},
      .has_checksums = ::strverscmp(history.c_str() + (history.rfind(' ') + 1), "0.13") > 0};
  for (const auto& [name, json] : files.items()) {
    contents.documents[name] = document_text(json);
    if (name.ends_with("/.zarray") &&
        !add_chunks(name.substr(0, name.rfind('/')), json, chunks_max, contents.chunks))
      return std::nullopt;
  }
  return contents;
} catch (const Json::exception&) {
  return std::nullopt;
}

Result<bool> is_as_exported(const FoundStore& store) {
  const auto size = store.sizes.find(".zmetadata");
  if (size == store.sizes.end() || size->second == 0 || size->second > metadata_bytes_max) return false;
  const Result<std::string> metadata = store.read_start(".zmetadata", size->second);
  TW_TRY(metadata);
  const std::optional<StoreContents> contents = StoreContents::of(*metadata, store.sizes.size());
  // An edit that leaves only fill values in a chunk removes it.
  const auto is_there = [&](const std::string& name) { return store.sizes.contains(name); };
  if (!contents || !std::ranges::all_of(contents->chunks, is_there)) return false;

  const std::vector<std::pair<std::string, std::uint64_t>> files(store.sizes.begin(), store.sizes.end());
  const auto is_unchanged = [&](const std::string& name, std::uint64_t bytes) -> Result<bool> {
    if (const auto document = contents->documents.find(name); document != contents->documents.end()) {
      if (bytes != document->second.size()) return false;
      return store.read_start(name, bytes).map([&](const std::string& text) {
        return text == document->second;
      });
    }
    if (!contents->documents.contains(name.substr(0, name.find('/')) + "/.zarray")) return false;
    if (name.ends_with('/')) return name.find('/') == name.size() - 1;  // the array's folder
    if (!is_chunk_name(name)) return false;
    // A time is weaker evidence, since a copy may have any. It serves only where no checksum can.
    if ((!contents->has_checksums || bytes == 0) && store.predates_metadata(name)) return true;
    if (bytes < frame_header_bytes) return false;
    return store.read_start(name, frame_header_bytes).map(has_checksum);
  };
  std::atomic<bool> is_whole = true;
  const auto check_share = [&](std::size_t first) -> Result<> {
    for (std::size_t i = first; i < files.size() && is_whole; i += store.reads_at_once) {
      const Result<bool> is_same = is_unchanged(files[i].first, files[i].second);
      if (!is_same.value_or(false)) is_whole = false;
      TW_TRY(is_same);
    }
    return {};
  };
  TW_TRY(platform::transfer_each(store.reads_at_once, store.reads_at_once, check_share));
  return is_whole.load();
}

Result<bool> is_as_exported(const fs::path& folder) try {
  FoundStore store;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const std::string name = entry.path().lexically_relative(folder);
    if (entry.is_directory() && !entry.is_symlink())
      store.sizes[name + "/"] = 0;
    else if (entry.is_regular_file())
      store.sizes[name] = entry.file_size();
    else
      return false;
  }
  store.read_start = [&](const std::string& name, std::size_t bytes) {
    return platform::read_part(folder / name, 0, bytes).map([](const Bytes& start) {
      return std::string(reinterpret_cast<const char*>(start.data()), start.size());
    });
  };
  store.predates_metadata = [&](const std::string& name) {
    return fs::last_write_time(folder / name) <= fs::last_write_time(folder / ".zmetadata");
  };
  return is_as_exported(store);
} catch (const fs::filesystem_error& error) {
  return failure(fmt::format("cannot read {}: {}", folder.string(), error.code().message()));
}

}  // namespace tidewright::exports
