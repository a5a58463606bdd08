#include "backup/place.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "export/draft.hpp"
#include "platform/real/files.hpp"
#include "platform/real/objects/buckets.hpp"
#include "platform/real/page_cache.hpp"

namespace tidewright::backup {
namespace {

namespace fs = std::filesystem;
using platform::Buckets;

constexpr std::uint64_t file_bytes_max = 256 * MiB;

tl::unexpected<Error> cannot(std::string_view action, const std::string& path, const std::error_code& error) {
  return failure(fmt::format("cannot {} {}: {}", action, path, error.message()));
}

Result<std::vector<fs::directory_entry>> entries_of(const std::string& folder) {
  std::vector<fs::directory_entry> entries;
  std::error_code error;
  for (fs::directory_iterator at(folder, error), end; !error && at != end; at.increment(error))
    entries.push_back(*at);
  if (error && error != std::errc::no_such_file_or_directory) return cannot("list", folder, error);
  return entries;
}

}  // namespace

Result<Place> Place::named(const std::string& text) {
  std::string root = text;
  if (platform::is_in_bucket(text)) {
    TW_TRY(platform::check_bucket_url(text));
  } else if (const std::string first = text.substr(0, text.find('/'));
             first != text && first.ends_with(':')) {
    return bad_input(first +
                     "//...: a back-up lies in a folder, or at a URL that begins with s3:// or gs://");
  } else {
    root = fs::absolute(text);
    std::error_code error;
    const fs::file_status status = fs::status(root, error);
    if (!fs::status_known(status)) return cannot("look up", root, error);
    if (fs::exists(status) && !fs::is_directory(status)) return bad_input(text + " is not a folder");
  }
  while (root.size() > 1 && root.ends_with('/')) root.pop_back();
  return Place(std::move(root));
}

bool Place::is_in_bucket() const { return platform::is_in_bucket(root_); }

Result<std::vector<std::string>> Place::folders() const {
  std::vector<std::string> names;
  if (is_in_bucket()) {
    const auto urls = Buckets::get().folders_in(path_of(""));
    TW_TRY(urls);
    for (const std::string& url : *urls) names.push_back(fs::path(url).parent_path().filename());
    return names;
  }
  const auto entries = entries_of(root_);
  TW_TRY(entries);
  for (const fs::directory_entry& entry : *entries)
    if (std::error_code error; entry.is_directory(error) || error) names.push_back(entry.path().filename());
  return names;
}

Result<std::map<std::string, std::uint64_t>> Place::files() const {
  std::map<std::string, std::uint64_t> sizes;
  if (is_in_bucket()) {
    const auto objects = Buckets::get().objects_under(path_of(""));
    TW_TRY(objects);
    for (const platform::Object& object : *objects)
      sizes[object.path.substr(root_.size() + 1)] = object.bytes;
    return sizes;
  }
  const auto entries = entries_of(root_);
  TW_TRY(entries);
  for (const fs::directory_entry& entry : *entries) {
    std::error_code error;
    if (entry.is_regular_file(error)) sizes[entry.path().filename()] = entry.file_size(error);
    if (error == std::errc::no_such_file_or_directory)
      sizes.erase(entry.path().filename());  // a draft that has just got its name
    else if (error)
      return cannot("read", entry.path(), error);
  }
  return sizes;
}

Result<bool> Place::has(const std::string& name) const {
  if (is_in_bucket()) return Buckets::get().has(path_of(name));
  std::error_code error;
  const bool exists = fs::exists(path_of(name), error);
  return error ? Result<bool>(cannot("read", path_of(name), error)) : exists;
}

Result<std::optional<Bytes>> Place::read(const std::string& name) const {
  const std::string path = path_of(name);
  if (is_in_bucket()) return Buckets::get().read(path);
  std::error_code error;
  const std::uint64_t size = fs::file_size(path, error);
  if (error == std::errc::no_such_file_or_directory) return std::nullopt;
  if (error) return cannot("read", path, error);
  if (size > file_bytes_max) return failure(path + " is too large to be one of a back-up's files");
  platform::drop_from_cache(path, 0, size);  // the cache may have a sound copy of what has rotted
  return platform::read_part(path, 0, size).map([](Bytes bytes) { return std::optional(std::move(bytes)); });
}

// With the user's usual permissions, since the nodes write there too.
Result<> Place::create() const {
  if (is_in_bucket()) return {};
  std::error_code error;
  if (fs::create_directory(root_, error)) return exports::sync(fs::path(root_).parent_path());
  return error ? bad_input(cannot("make", root_, error).value().message) : Result<>();
}

Result<> Place::write(const std::string& name, const std::vector<ByteView>& pieces) const {
  if (!is_in_bucket())
    return exports::write_whole(path_of(name), pieces, root_).and_then([&] { return exports::sync(root_); });
  if (pieces.size() == 1) return Buckets::get().put(path_of(name), pieces[0]);
  std::size_t size = 0;
  for (const ByteView piece : pieces) size += piece.size();
  Bytes bytes;
  bytes.reserve(size);
  for (const ByteView piece : pieces) append(bytes, piece);
  return Buckets::get().put(path_of(name), bytes);
}

void Place::tidy() const {
  if (is_in_bucket()) return;
  for (const fs::directory_entry& entry : entries_of(root_).value_or(std::vector<fs::directory_entry>())) {
    const std::string name = entry.path().filename();
    if (name.size() == 16 && name.find_first_not_of("0123456789abcdef") == name.npos)
      ::unlink(entry.path().c_str());
  }
}

}  // namespace tidewright::backup
