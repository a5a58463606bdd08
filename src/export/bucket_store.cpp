#include "export/bucket_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "export/draft.hpp"
#include "export/zarr_store.hpp"
#include "platform/real/objects/buckets.hpp"

namespace tidewright::exports {
namespace {

using platform::Buckets;

constexpr const char* mark = ".incomplete";

// Below the store's URL.
Result<std::vector<std::string>> names_in(const std::string& url) {
  const auto objects = Buckets::get().objects_under(url + "/");
  TW_TRY(objects);
  std::vector<std::string> names;
  for (const platform::Object& object : *objects) names.push_back(object.path.substr(url.size() + 1));
  return names;
}

bool is_chunk(std::string_view name) {
  const std::size_t slash = name.find('/');
  return slash != name.npos && name.find_first_not_of("0123456789.", slash + 1) == name.npos;
}

// What opens the store goes first, then what opens each array, and only then any values.
Result<> remove_in_order(const std::string& url, const std::vector<std::string>& names) {
  std::array<std::vector<std::string>, 3> stages;
  for (const std::string& name : names) {
    const bool opens = name == ".zmetadata" || name == ".zgroup";
    if (name != mark) stages[opens ? 0 : is_chunk(name) ? 2 : 1].push_back(fmt::format("{}/{}", url, name));
  }
  for (const std::vector<std::string>& stage : stages) TW_TRY(Buckets::get().remove(stage));
  return {};
}

Result<std::optional<std::string>> text_at(const std::string& url) {
  const auto bytes = Buckets::get().read(url);
  TW_TRY(bytes);
  if (!*bytes) return std::nullopt;
  return std::string(reinterpret_cast<const char*>((*bytes)->data()), (*bytes)->size());
}

}  // namespace

Result<> check_bucket_store(const std::string& url, bool overwrite) {
  const auto names = names_in(url);
  TW_TRY(names);
  if (names->empty()) return {};
  const auto has = [&](const char* name) { return std::ranges::count(*names, name) > 0; };
  const auto refuse = [&](std::string_view why) { return bad_input(fmt::format("-o {}: {}", url, why)); };
  const bool is_left_over = has(mark) && !has(".zmetadata");
  const auto metadata = is_left_over ? std::nullopt : text_at(url + "/.zmetadata");
  TW_TRY(metadata);
  const std::set<std::string> documents = documents_of_export(metadata->value_or(""));
  const auto is_ours = [&](const std::string& name) {
    if (is_left_over)
      return name == mark || is_chunk(name) || name.substr(name.find('/') + 1).starts_with(".z");
    return name == mark || documents.contains(name) ||
           (is_chunk(name) && documents.contains(name.substr(0, name.find('/')) + "/.zarray"));
  };
  if (!std::ranges::all_of(*names, is_ours))
    return refuse(
        "it exists and is not an earlier export, or was changed since; remove it, or choose another name");
  if (is_left_over || overwrite) return {};
  return refuse(
      "it exists, and in a bucket an earlier store must be removed before the new one is whole; give "
      "--overwrite "
      "to replace it, or choose another name");
}

Result<std::string> claim_bucket_store(const std::string& url) {
  const std::string claim = unique_suffix();
  TW_TRY(Buckets::get().put(url + "/" + mark, std::as_bytes(std::span(claim))));
  TW_TRY(names_in(url).and_then(std::bind_front(remove_in_order, url)));
  return claim;
}

Result<bool> is_bucket_store_claimed(const std::string& url) { return Buckets::get().has(url + "/" + mark); }

Result<> release_bucket_store(const std::string& url, const std::string& claim) {
  const auto found = text_at(url + "/" + mark);
  TW_TRY(found);
  if (*found == claim) return Buckets::get().remove({url + "/" + mark});
  // Our metadata must not open the other's chunks.
  if (*found) TW_TRY(remove_in_order(url, {".zmetadata", ".zgroup"}));
  return failure(
      fmt::format("-o {}: another export has begun there meanwhile; let only one write at a time", url));
}

}  // namespace tidewright::exports
