#include "dataset/zarr/documents.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "dataset/parallel.hpp"
#include "dataset/zarr/metadata.hpp"

namespace tidewright::dataset::zarr {
namespace {

constexpr std::uint64_t document_bytes_max = 64 * MiB;
constexpr std::size_t threads_max = 16;

}  // namespace

Result<bool> is_store(platform::Objects& objects, const std::string& path) {
  std::vector<Error> errors;
  for (const char* key : {"/zarr.json", "/.zgroup", "/.zmetadata"}) {
    const auto object = objects.stat(path + key);
    if (object && *object) {
      for (const Error& denial : errors) objects.allow_for(denial);
      return true;
    }
    if (!object) errors.push_back(object.error());
    if (!object && !platform::is_denial(object.error())) break;
  }
  if (errors.empty()) return false;
  return tl::unexpected(errors.back());
}

Result<std::vector<std::string>> present_among(platform::Objects& objects, const std::string& path,
                                               const std::vector<std::string>& keys,
                                               bool are_unconsolidated) {
  std::vector<Result<std::optional<platform::Object>>> found(keys.size());
  std::atomic<bool> failed = false;
  const auto ask = [&](std::size_t k) {
    if (failed || (found[k] = objects.stat(path + "/" + keys[k]))) return;
    if (are_unconsolidated && platform::is_barred(found[k].error()))
      objects.allow_for(std::exchange(found[k], std::nullopt).error());
    else
      failed = true;
  };
  in_parallel(keys.size(), threads_max, ask, platform::is_url(path) ? 4 : 256);
  std::vector<std::string> present;
  for (std::size_t k = 0; k < keys.size(); ++k) {
    TW_TRY(found[k]);
    if (*found[k]) present.push_back(keys[k]);
  }
  return present;
}

Result<> confirm_absent(platform::Objects& objects, const std::string& path,
                        const std::vector<std::string>& keys) {
  if (keys.empty()) return {};
  const Result<bool> is_there = is_store(objects, path);
  TW_TRY(is_there);
  const auto present = present_among(objects, path, keys);
  TW_TRY(present);
  if (*is_there && present->empty()) return {};
  return unavailable(path + " was away for a moment, or is being written; submit again");
}

// Each kind of store has its own way to make a sign plain.
std::string pattern_within(const std::string& folder) {
  const bool is_url = platform::is_url(folder);
  std::string pattern = folder.substr(0, is_url ? folder.find('/', folder.find("//") + 2) : 0);
  for (const char c : folder.substr(pattern.size())) {
    if (std::string_view("*?[]{}\\").find(c) == std::string_view::npos)
      pattern += c;
    else if (!is_url || platform::is_in_bucket(folder))
      pattern += {'\\', c};
    else
      pattern += fmt::format("%{:02X}", int{c});
  }
  return pattern + "/*";
}

Result<> Documents::find_version() {
  const auto root = find("zarr.json");
  TW_TRY(root);
  is_version_3_ = root->has_value();
  return {};
}

// A bucket that may not be listed denies what is absent, also by its web address. Its consolidated metadata
// then says what is there.
bool Documents::is_left_out(const std::string& key) {
  if (!std::exchange(has_sought_consolidated_, true)) {
    if (platform::is_in_bucket(path_)) {
      const auto listed = objects_.glob(pattern_within(path_));
      if (listed || listed.error().kind != Error::Kind::bad_input) return false;
    }
    const auto text = read(is_version_3_ ? "zarr.json" : ".zmetadata");
    if (!text || !*text) return false;
    std::ignore = interpreting(key, [&] {
      Json root = parse_json(**text);
      for (const auto& item : (is_version_3_ ? root["consolidated_metadata"] : root)["metadata"].items())
        consolidated_keys_.insert(item.key() + (is_version_3_ ? "/zarr.json" : ""));
    });
  }
  return !consolidated_keys_.empty() && key != ".zmetadata" && !(is_version_3_ && key == "zarr.json") &&
         !consolidated_keys_.contains(key);
}

Result<std::optional<platform::Object>> Documents::find(const std::string& key) {
  auto object = objects_.stat(path_ + "/" + key);
  if (!object && platform::is_denial(object.error()) && is_left_out(key)) {
    objects_.allow_for(object.error());
    return std::nullopt;
  }
  if (object && !*object) absent_.push_back(key);
  return object;
}

Result<std::optional<std::string>> Documents::read(const std::string& key) {
  if (auto ahead = read_ahead_.extract(key)) return std::move(ahead.mapped());
  const auto object = find(key);
  TW_TRY(object);
  if (!*object) return std::nullopt;
  if ((*object)->bytes > document_bytes_max) return damaged((*object)->path, "it is absurdly large");
  std::string text((*object)->bytes, '\0');
  if (!text.empty()) TW_TRY(objects_.read(**object, 0, std::as_writable_bytes(std::span(text))));
  return text;
}

void Documents::read_ahead(std::span<const std::string> names) {
  std::vector<std::string> keys;
  for (const std::string& name : names) {
    keys.push_back(key_of(name));
    if (!is_version_3_) keys.push_back(name + "/.zattrs");
  }
  std::vector<std::string> texts(keys.size());
  const auto fetch = [&](std::size_t k) -> Result<> {
    const auto object = objects_.stat(path_ + "/" + keys[k]);
    TW_TRY(object);
    std::string text(*object && (*object)->bytes <= 64 * KiB ? (*object)->bytes : 0, '\0');
    if (!text.empty()) TW_TRY(objects_.read(**object, 0, std::as_writable_bytes(std::span(text))));
    texts[k] = std::move(text);
    return {};
  };
  const auto attempt = [&](std::size_t k) {
    return fetch(k).or_else([&](const Error& error) { objects_.allow_for(error); });
  };
  std::ignore = try_in_parallel(keys.size(), threads_max, attempt, 2);
  read_ahead_.clear();
  for (std::size_t k = 0; k < keys.size(); ++k)
    if (!texts[k].empty()) read_ahead_[keys[k]] = std::move(texts[k]);
}

}  // namespace tidewright::dataset::zarr
