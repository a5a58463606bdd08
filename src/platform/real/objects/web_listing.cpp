// The half of WebStore that finds objects: by S3's ListObjectsV2, or by the links on a web server's index
// page.
#include <fmt/format.h>
#include <fnmatch.h>

#include <boost/property_tree/xml_parser.hpp>
#include <set>

#include "platform/real/objects/web_store.hpp"

namespace tidewright::platform {
namespace {

constexpr std::size_t alternatives_max = 1'000'000;

// The patterns that "{a,b}" stands for, in no particular order.
std::vector<std::string> expand_braces(const std::string& pattern) {
  std::vector<std::string> expanded, pending{pattern};
  while (!pending.empty() && expanded.size() <= alternatives_max) {
    const std::string next = std::move(pending.back());
    pending.pop_back();
    const std::size_t close = next.find('}'), open = next.rfind('{', close);
    if (close == std::string::npos || open == std::string::npos) {
      expanded.push_back(next);
      continue;
    }
    for (std::size_t from = open + 1, to = 0; from <= close; from = to + 1) {
      to = next.find_first_of(",}", from);
      pending.push_back(next.substr(0, open) + next.substr(from, to - from) + next.substr(close + 1));
    }
  }
  return expanded;
}

// Where the first wildcard is. The host has none, and neither has a query such as "?version=2".
std::size_t first_wildcard(const std::string& url) {
  const std::size_t at = url.find_first_of("*?[", url.find('/', url.find("//") + 2));
  const bool is_query =
      at != std::string::npos && !is_s3(url) && url[at] == '?' && url.find('=', at) < url.find('/', at);
  return is_query ? std::string::npos : at;
}

// The names of the links that lead one level down.
std::vector<std::string> links_of(const std::string& page, std::string_view folder) {
  const std::string_view path = folder.substr(folder.find('/', folder.find("//") + 2));
  const std::string_view mark = "href=\"";
  std::vector<std::string> names;
  for (std::size_t at = page.find(mark); at != std::string::npos; at = page.find(mark, at)) {
    at += mark.size();
    std::string_view link = std::string_view(page).substr(at, page.find('"', at) - at);
    for (const std::string_view prefix : {folder, path, std::string_view("./")})
      if (link.starts_with(prefix)) link.remove_prefix(prefix.size());
    if (link.ends_with('/')) link.remove_suffix(1);
    if (!link.empty() && link != ".." && link.find_first_of("/?#") == std::string_view::npos)
      names.emplace_back(link);
  }
  return names;
}

}  // namespace

Result<WebStore::Listing> WebStore::list_bucket(const std::string& prefix, bool recursively) {
  const auto [bucket, start] = bucket_and_key(prefix);
  const std::string root = "s3://" + bucket + "/";
  Listing listing;
  for (std::string token;;) {
    // The signature needs the parameters in this order.
    const std::string query =
        fmt::format("?{}{}list-type=2&prefix={}",
                    token.empty() ? "" : "continuation-token=" + percent_encoded(token) + "&",
                    recursively ? "" : "delimiter=%2F&", percent_encoded(start));
    const Result<std::string> text = get_text(root, query);
    TW_TRY(text);
    try {
      std::istringstream stream(*text);
      boost::property_tree::ptree document;
      boost::property_tree::read_xml(stream, document);
      const auto& page = document.get_child("ListBucketResult");
      for (const auto& [tag, entry] : page) {
        if (tag == "CommonPrefixes") listing.folders.push_back(root + entry.get<std::string>("Prefix"));
        if (tag != "Contents" || entry.get<std::string>("Key").ends_with('/')) continue;
        listing.objects.push_back({root + entry.get<std::string>("Key"), entry.get<std::uint64_t>("Size"),
                                   stamp_of(entry.get("ETag", ""))});
      }
      if (page.get<std::string>("IsTruncated") == "false") return listing;
      if (std::exchange(token, page.get<std::string>("NextContinuationToken")) != token) continue;
    } catch (const boost::property_tree::ptree_error&) {
    }
    return unavailable(prefix + " cannot be listed: the server's answer is not that of S3");
  }
}

Result<std::vector<Object>> WebStore::list(const std::string& prefix) {
  if (!is_s3(prefix)) return Objects::list(prefix);  // a web server need not show all that it has
  Result<Listing> listing = list_bucket(prefix, true);
  TW_TRY(listing);
  for (Object& object : listing->objects) {
    if (object.stamp != 0) continue;
    const auto found = stat(object.path);  // some servers leave the ETag out of their lists
    TW_TRY(found);
    object = found->value_or(object);
  }
  std::ranges::sort(listing->objects, {}, &Object::path);
  return std::move(listing->objects);
}

Result<std::vector<std::string>> WebStore::names_in(const std::string& folder, const std::string& start) {
  if (!is_s3(folder)) {
    const Result<std::string> page = get_text(folder, "");
    if (page) return links_of(*page, folder);
    return unavailable(page.error().message +
                       "; a wildcard needs the server's index page, and {a,b} does not");
  }
  Result<Listing> listing = list_bucket(folder + start, false);
  TW_TRY(listing);
  std::vector<std::string> paths = std::move(listing->folders), names;
  for (const Object& object : listing->objects) paths.push_back(object.path + "/");
  for (const std::string& path : paths)
    if (path.size() > folder.size() + 1)
      names.push_back(path.substr(folder.size(), path.size() - folder.size() - 1));
  return names;
}

Result<std::vector<std::string>> WebStore::match(const std::string& pattern) {
  const std::size_t wildcard = first_wildcard(pattern);
  if (wildcard == std::string::npos) return std::vector{pattern};
  const auto plain = [&](const std::string& name) { return is_s3(pattern) ? name : percent_decoded(name); };
  std::size_t from = pattern.rfind('/', wildcard);
  std::vector<std::string> paths{pattern.substr(0, from)};
  for (std::size_t to = 0; ++from < pattern.size(); from = to) {
    to = std::min(pattern.find('/', from), pattern.size());
    const std::string part = plain(pattern.substr(from, to - from));
    for (const std::string& folder : std::exchange(paths, {})) {
      const auto names = names_in(folder + "/", part.substr(0, part.find_first_of("*?[\\")));
      TW_TRY(names);
      for (const std::string& name : *names)
        if (::fnmatch(part.c_str(), plain(name).c_str(), FNM_PERIOD) == 0)
          paths.push_back(fmt::format("{}/{}", folder, name));
    }
  }
  return paths;
}

Result<std::vector<std::string>> WebStore::glob(const std::string& pattern) {
  TW_TRY(check_for_secrets(pattern));
  const std::vector<std::string> alternatives = expand_braces(pattern);
  if (alternatives.size() > alternatives_max) return bad_input(pattern + " has too many alternatives");
  std::set<std::string> paths;
  for (const std::string& alternative : alternatives) {
    const auto found = match(alternative);
    TW_TRY(found);
    paths.insert(found->begin(), found->end());
  }
  return std::vector(paths.begin(), paths.end());
}

}  // namespace tidewright::platform
