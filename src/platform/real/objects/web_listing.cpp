// The half of WebStore that finds objects: by S3's ListObjectsV2, or by the links on a web server's index
// page.
#include <fmt/format.h>
#include <fnmatch.h>
#include <xxhash.h>

#include <boost/algorithm/string.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <deque>
#include <filesystem>
#include <set>
#include <unordered_set>

#include "base/threads.hpp"
#include "platform/real/objects/patterns.hpp"
#include "platform/real/objects/web_store.hpp"

namespace tidewright::platform {
namespace {

// Where the first wildcard is. The host has none, and neither has a query such as "?version=2".
std::size_t first_wildcard(const std::string& url) {
  const char* const signs = is_in_bucket(url) ? "*?[\\" : "*?[";
  std::size_t at = url.find_first_of(signs, url.find('/', url.find("//") + 2));
  while (at != std::string::npos && url[at] == '\\') at = url.find_first_of(signs, at + 2);
  const bool is_query = at != std::string::npos && !is_in_bucket(url) && url[at] == '?' &&
                        url.find('=', at) < url.find('/', at);
  return is_query ? std::string::npos : at;
}

// In a bucket, as in a path, a backslash makes the next sign plain.
std::string unescaped(std::string url) {
  if (!is_in_bucket(url)) return url;
  for (std::size_t at = url.find('\\'); at < url.size() - 1; at = url.find('\\', at + 1)) url.erase(at, 1);
  return url;
}

// The names of the links that lead one level down.
std::vector<std::string> links_of(const std::string& page, std::string_view folder) {
  const std::string_view path = folder.substr(folder.find('/', folder.find("//") + 2));
  const std::string lower = boost::to_lower_copy(page, std::locale::classic());
  const std::string_view mark = "href=";
  std::vector<std::string> names;
  for (std::size_t at = lower.find(mark); at != std::string::npos; at = lower.find(mark, at)) {
    at += mark.size();
    const char quote = page[at];
    if (quote != '"' && quote != '\'') continue;
    std::string_view link = std::string_view(page).substr(at + 1, page.find(quote, at + 1) - at - 1);
    for (const std::string_view prefix : {folder, path, std::string_view("./")})
      if (link.starts_with(prefix)) link.remove_prefix(prefix.size());
    if (link.ends_with('/')) link.remove_suffix(1);
    if (!link.empty() && link != ".." && link.find_first_of("/?#") == std::string_view::npos)
      names.emplace_back(link);
  }
  return names;
}

// An index says that it is one, or is headed by the folder's `title`. A bare list has no words but the names
// that it links to. So has a blank page of a server under repair, and it must therefore come twice.
enum class Page { index, bare_list, other };

Page kind_of(const std::string& page, const std::string& title, const std::vector<std::string>& names) {
  const std::set<std::string> linked = [&] {
    std::set<std::string> all;
    for (const std::string& name : names) all.insert(percent_decoded(name));
    return all;
  }();
  bool has_other_words = false;
  std::string tag, text;
  for (std::size_t at = 0, end = 0; at < page.size(); at = end + 1) {
    end = std::min(page.find('<', at), page.size());
    text = boost::trim_copy_if(page.substr(at, end - at), boost::is_any_of(" \t\r\n/"));
    for (const char* heading : {"Index of", "Directory listing", "Parent Directory"})
      if (boost::icontains(text, heading)) return Page::index;
    if ((tag == "title" || tag == "h1") && ("/" + text).ends_with("/" + title)) return Page::index;
    // In any script. Figures are the sizes and dates of files, if there are any.
    const auto is_letter = [](unsigned char c) { return std::isalpha(c) != 0 || c > 0x7f || c == '&'; };
    has_other_words |=
        names.empty() ? !text.empty() : !linked.contains(text) && std::ranges::any_of(text, is_letter);
    at = end;
    end = std::min(page.find('>', at), page.size());
    tag = boost::to_lower_copy(page.substr(at, end - at));
    // A page may make its excuses by a picture or a script, or just load itself again.
    has_other_words |= names.empty() && (tag.starts_with("<img") || tag.starts_with("<script") ||
                                         tag.starts_with("<iframe") || boost::contains(tag, "refresh"));
    tag = tag.empty() ? tag : tag.substr(1, tag.find(' ') - 1);
  }
  return !has_other_words && boost::contains(page, "<") ? Page::bare_list : Page::other;
}

// An MD5, or that of an upload's parts with their number. Some gateways give zeros in its place.
bool is_hash(std::string etag) {
  constexpr std::size_t digits = 32;
  std::erase(etag, '"');
  return etag.find_first_not_of("0123456789abcdefABCDEF") >= digits && etag.size() >= digits &&
         std::count(etag.begin(), etag.begin() + digits, '0') < 16;
}

// Files of winds all differ, so equal ETags are not made of the bytes. Small objects may well be alike.
bool has_twins(const std::map<std::string, Listed>& listed) {
  std::unordered_set<std::int64_t> stamps;
  return std::ranges::any_of(listed, [&](const auto& each) {
    return each.second.bytes > KiB && !stamps.insert(each.second.stamp).second;
  });
}

// One reply to ListObjectsV2.
struct ListPage {
  struct Entry {
    std::string key, etag, time;
    std::uint64_t bytes = 0;
  };
  std::vector<Entry> objects;
  std::vector<std::string> folders;
  std::string next;  // the token of the next page; empty on the last
};

// Nothing unless the page is whole. S3 may send invalid XML, or an error, with status 200.
std::optional<ListPage> list_page_in(const std::string& text) try {
  std::istringstream stream(text);
  boost::property_tree::ptree document;
  boost::property_tree::read_xml(stream, document);
  const auto& result = document.get_child("ListBucketResult");
  if (document.count("Error") + result.count("Error") > 0) return std::nullopt;
  ListPage page;
  for (const auto& [tag, entry] : result) {
    if (tag == "CommonPrefixes") page.folders.push_back(entry.get<std::string>("Prefix"));
    if (tag == "Contents")
      page.objects.push_back({entry.get<std::string>("Key"), entry.get("ETag", ""),
                              entry.get("LastModified", ""), entry.get<std::uint64_t>("Size", 0)});
    if (tag == "Contents" && !page.objects.back().key.ends_with('/') &&
        !entry.get_optional<std::uint64_t>("Size"))
      return std::nullopt;
  }
  if (result.get<std::string>("IsTruncated") == "false") return page;
  page.next = result.get<std::string>("NextContinuationToken");
  return page.next.empty() ? std::nullopt : std::optional(std::move(page));
} catch (const boost::property_tree::ptree_error&) {
  return std::nullopt;
}

}  // namespace

Result<WebStore::Listing> WebStore::list_bucket(const std::string& prefix, bool recursively) {
  const auto [bucket, start] = bucket_and_key(prefix);
  const std::string root = prefix.substr(0, prefix.find("//") + 2) + bucket + "/";
  const Result<HttpRequest> where = request_for(root);
  TW_TRY(where);
  Listing listing;
  // A gateway may drop the token, and give the first page for ever. Sound pages are empty among deleted keys.
  constexpr int repeats_max = 3, empty_pages_max = 1000;
  std::unordered_set<std::size_t> seen;
  int repeats = 0, empty_pages = 0;
  for (std::string token;;) {
    // The signature needs the parameters in this order.
    const std::string query =
        fmt::format("?{}{}list-type=2&prefix={}",
                    token.empty() ? "" : "continuation-token=" + percent_encoded(token) + "&",
                    recursively ? "" : "delimiter=%2F&", percent_encoded(start));
    ListPage page;
    TW_TRY(get_text(root, query, [&](const std::string& answer, bool) {
      std::optional<ListPage> found = list_page_in(answer);
      if (found) page = std::move(*found);
      return found && (page.next.empty() || page.next != token);
    }));
    const std::size_t known = seen.size();
    for (const std::string& folder : page.folders) {
      seen.insert(std::hash<std::string>()(folder));
      listing.folders.push_back(root + folder);
    }
    for (const auto& [key, etag, time, bytes] : page.objects) {
      seen.insert(std::hash<std::string>()(key));
      if (key.ends_with('/')) continue;
      const Object& object = listing.objects.emplace_back(Object{root + key, bytes, stamp_of(etag)});
      if (recursively || !is_hash(etag) || time.empty()) continue;
      const std::string marks = fmt::format("{} {} {}", where->url, etag, time);
      listing.hashed[object.path] = {object.bytes, object.stamp, XXH3_64bits(marks.data(), marks.size()) | 1};
    }
    if (page.next.empty()) return listing;
    if (seen.size() > known)
      repeats = empty_pages = 0;
    else if (!page.objects.empty() ? ++repeats > repeats_max : ++empty_pages > empty_pages_max)
      return unavailable(prefix +
                         " cannot be listed: the server's pages do not advance; a gateway before it "
                         "must pass on continuation-token");
    token = page.next;
  }
}

Result<std::vector<Object>> WebStore::list(const std::string& prefix) {
  if (!is_in_bucket(prefix)) return Objects::list(prefix);  // a web server need not show all that it has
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

Result<Globbed> WebStore::names_in(const std::string& folder, const std::string& part) {
  std::vector<std::string> names;
  const auto differs = [&](const std::string& name) {
    return ::fnmatch(part.c_str(), (is_in_bucket(folder) ? name : percent_decoded(name)).c_str(),
                     FNM_PERIOD) != 0;
  };
  if (!is_in_bucket(folder)) {
    const std::string title =
        percent_decoded(std::filesystem::path(folder).parent_path().filename().string());
    std::optional<std::vector<std::string>> before;
    const Result<std::string> page = get_text(folder, "", [&](const std::string& text, bool is_astray) {
      names = links_of(text, folder);
      if (!std::ranges::all_of(names, differs)) return true;
      const Page kind = is_astray ? Page::other : kind_of(text, title, names);
      return kind == Page::index || (kind == Page::bare_list && std::exchange(before, names) == names);
    });
    std::erase_if(names, differs);
    if (page) return Globbed{std::move(names)};
    if (page.error().kind != Error::Kind::bad_input) return tl::unexpected(page.error());
    return bad_input(page.error().message + "; a wildcard needs the server's index page, and {a,b} does not");
  }
  Result<Listing> listing = list_bucket(folder + part.substr(0, part.find_first_of("*?[\\")), false);
  TW_TRY(listing);
  std::vector<std::string> paths = std::move(listing->folders);
  for (const Object& object : listing->objects) paths.push_back(object.path + "/");
  for (const std::string& path : paths)
    if (path.size() > folder.size() + 1)
      names.push_back(path.substr(folder.size(), path.size() - folder.size() - 1));
  std::erase_if(names, differs);
  if (has_twins(listing->hashed)) listing->hashed.clear();
  return Globbed{.paths = std::move(names), .listed = std::move(listing->hashed)};
}

Result<std::vector<std::string>> WebStore::match(const std::string& pattern,
                                                 std::map<std::string, Listed>& listed) {
  constexpr std::size_t folders_at_once = 32;
  const std::size_t wildcard = first_wildcard(pattern);
  if (wildcard == std::string::npos) return std::vector{unescaped(pattern)};
  const auto plain = [&](const std::string& name) {
    return is_in_bucket(pattern) ? name : percent_decoded(name);
  };
  std::size_t from = pattern.rfind('/', wildcard);
  std::vector<std::string> paths{unescaped(pattern.substr(0, from))};
  for (std::size_t to = 0; ++from < pattern.size(); from = to) {
    to = std::min(pattern.find('/', from), pattern.size());
    const std::string part = plain(pattern.substr(from, to - from));
    const std::vector<std::string> folders = std::exchange(paths, {});
    const auto look_at = [&](std::size_t f) {
      return [this, &part, folder = folders[f] + "/"] { return names_in(folder, part); };
    };
    std::deque<std::future<Result<Globbed>>> begun;
    if (!folders.empty()) begun.push_back(std::async(std::launch::deferred, look_at(0)));
    for (std::size_t f = 0; f < folders.size(); ++f) {
      while (begun.size() < std::min(folders_at_once, folders.size() - f))
        begun.push_back(try_async(look_at(f + begun.size())));
      Result<Globbed> within = begun.front().get();
      begun.pop_front();
      TW_TRY(within);
      for (const std::string& name : within->paths) paths.push_back(fmt::format("{}/{}", folders[f], name));
      listed.merge(within->listed);
    }
  }
  return paths;
}

Result<Globbed> WebStore::glob(const std::string& pattern) {
  std::map<std::string, Listed> listed;
  Result<Globbed> all =
      match_alternatives(pattern, [&](const std::string& alternative) { return match(alternative, listed); });
  if (all) all->listed = std::move(listed);
  return all;
}

}  // namespace tidewright::platform
