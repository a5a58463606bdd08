#include "platform/real/objects/web_store.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <random>

#include "platform/broker.hpp"
#include "platform/pulse.hpp"

namespace tidewright::platform {
namespace {

// An excuse can look just like a changed object, but it passes.
constexpr int signs_of_change_min = 3, overlong_bodies_max = 8;
constexpr std::size_t text_bytes_max = 64 * MiB, note_bytes_max = 64 * KiB, glance_bytes_max = 4 * KiB;
constexpr std::size_t glance_bytes = 256;
constexpr std::uint64_t small_reply_bytes = 256 * KiB;  // its time tells of the server, and not of its size
// From a server that ignores ranges, an object is read from its start each time.
constexpr std::uint64_t unranged_bytes_max = 64 * MiB;

std::optional<std::uint64_t> number(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

// What a response says about its object, and about where in it the body begins.
struct Claim {
  std::int64_t etag, time;                                // as stamps
  std::optional<std::uint64_t> first, end, object_bytes;  // no `first` if it contradicts itself

  explicit Claim(const HttpResponse& response)
      : etag(stamp_of(response.header("etag"))), time(stamp_of(response.header("last-modified"))) {
    const std::string range = response.header("content-range");
    const std::optional<std::uint64_t> length = number(response.header("content-length"));
    if (range.starts_with("bytes ")) {
      const std::size_t dash = range.find('-'), slash = range.find('/');
      const auto from = number(std::string_view(range).substr(6, dash - 6)),
                 last = number(std::string_view(range).substr(dash + 1, slash - dash - 1));
      object_bytes = number(std::string_view(range).substr(slash + 1));
      if (from && last && *from <= *last && *last < object_bytes.value_or(UINT64_MAX) &&
          length.value_or(0) <= *last - *from + 1)
        first = from, end = *last + 1;
    } else if (range.empty() && response.status == 200) {
      first = 0;
      object_bytes = length;
    }
  }

  std::int64_t stamp() const { return etag != 0 ? etag : time; }
  bool has_stamp_of(const Object& object) const {
    return stamp() == object.stamp || (time != 0 && time == object.stamp);
  }
  // A time says nothing against an ETag.
  bool has_other_stamp_than(const Object& object) const {
    const bool is_by_etag = is_in_bucket(object.path) || (object.edition & Object::by_etag) != 0;
    return !has_stamp_of(object) && (is_by_etag ? etag : stamp()) != 0;
  }
};

bool is_success(const HttpResponse& response) { return response.status == 200 || response.status == 206; }

// A proxy or a server under repair may answer anything with a page of excuses, and status 200.
bool is_web_page(const HttpResponse& response) {
  return response.header("content-type").starts_with("text/html");
}

// So may be a text or a picture. But some servers give such a type to all that they do not know.
bool may_be_note(const HttpResponse& response) {
  const std::string type = response.header("content-type");
  return is_success(response) && (type.starts_with("text/") || type.starts_with("image/") ||
                                  type.find("json") != type.npos || type.find("xml") != type.npos);
}

// Zarr's documents are the only texts that are read.
bool is_document(const std::string& path) {
  return path.ends_with(".json") || path.substr(path.rfind('/')).starts_with("/.z");
}

// By the first bytes of a body that may be a note.
bool is_note_for(const std::string& path, const HttpResponse& response, ByteView body) {
  if (is_document(path)) return false;
  const auto is_of_text = [](std::byte b) {
    return b >= std::byte{' '} || std::isspace(static_cast<int>(b)) != 0;
  };
  const auto is_letter = [](std::byte b) { return std::isalpha(static_cast<int>(b)) != 0; };
  const bool is_worded =
      std::ranges::count_if(body, is_letter) > std::ssize(body) / 3 &&
      std::ranges::count_if(body, [](std::byte b) { return b >= std::byte{0x7f}; }) <= std::ssize(body) / 16;
  return response.header("content-type").starts_with("image/") ||
         (std::ranges::all_of(body, is_of_text) && is_worded);
}

// Of an answer to HEAD. Only its body tells a note from an object.
bool needs_a_glance(const std::string& path, const HttpResponse& response, bool is_astray) {
  if (response.status != 200 || response.header("content-length") == "0") return false;
  return is_astray ||
         (may_be_note(response) && (!is_document(path) || response.header("accept-ranges") != "bytes"));
}

// Of a body that reads as a note. One that comes in ranges may be a chunk whose bytes happen to be letters.
bool is_no_chunk(const HttpResponse& response) {
  return may_be_note(response) &&
         (response.status == 200 || response.header("content-type").starts_with("image/"));
}

// A page with no length ends where its connection did, and a proxy passes that on as whole, even with a
// length. So only a closing tag shows that no link is lost: the page's own, or if it is a
// bare list, the list's.
bool is_closed(const std::string& text) {
  const std::string page = boost::to_lower_copy(text);
  if (boost::contains(page, "</html>") || boost::contains(page, "</body>")) return true;
  if (boost::contains(page, "<html") || boost::contains(page, "<body")) return false;
  const std::size_t last_link = page.rfind("href=");
  const auto closes = [&](const std::string& tag) {
    const std::size_t end = page.rfind("</" + tag + ">");
    return end != page.npos && (last_link == page.npos || end > last_link);
  };
  const std::array<std::string, 4> lists{"pre", "table", "ul", "ol"};
  const auto is_open = [&](const std::string& tag) {
    const std::size_t start = page.rfind("<" + tag);
    return start != page.npos && page.find("</" + tag + ">", start) == page.npos;
  };
  return std::ranges::any_of(lists, closes) && std::ranges::none_of(lists, is_open);
}

// The last part of a URL's path, with the slash that may follow it.
std::string last_name_of(std::string_view url) {
  url = url.substr(0, url.find_first_of("?#"));
  return percent_decoded(url.substr(url.find_last_of('/', url.size() - 2) + 1));
}

// A redirect may lead to a mirror, or to a page about something else. Only a mirror keeps the name.
bool keeps_name(const HttpRequest& request, const HttpResponse& response, std::string_view more = "") {
  return last_name_of(response.final_url) == last_name_of(request.url).append(more);
}

// Buckets answer some faults of credentials with 400.
bool is_denied(const HttpResponse& response) {
  const std::string code = response.error_code();
  return response.status == 401 || response.status == 403 ||
         (response.status == 400 && (boost::contains(code, "Token") || code.starts_with("UserProject")));
}

// Some stores keep the "aws-chunked" of an upload, and send it back with the plain bytes.
bool is_encoded(const HttpResponse& response) {
  std::vector<std::string> encodings;
  boost::split(encodings, response.header("content-encoding"), boost::is_any_of(", "));
  return std::ranges::any_of(encodings, [](const std::string& each) {
    return !each.empty() && each != "identity" && each != "aws-chunked";
  });
}

// Where the body begins in the object, if it can be trusted to hold the object's byte at `offset`.
Result<std::uint64_t> vet(const HttpResponse& response, ByteView body, const Object& object,
                          std::uint64_t offset) {
  const Claim claim(response);
  const bool size_differs = claim.object_bytes && *claim.object_bytes != object.bytes;
  const bool is_note = may_be_note(response) && claim.object_bytes != object.bytes &&
                       (response.status == 200 || is_note_for(object.path, response, body));
  if (!is_web_page(response) && !is_note &&
      (claim.has_other_stamp_than(object) || (size_differs && !response.header("content-range").empty())))
    return failure(
        fmt::format("{} has changed since the job was submitted (its {} differs); submit again once the "
                    "objects are final",
                    object.path, size_differs ? "size" : "ETag or time"));
  if (!claim.first || *claim.first > offset || size_differs || !claim.has_stamp_of(object) ||
      (!claim.object_bytes && claim.stamp() == 0) || is_encoded(response))
    return unavailable("the server answered with something other than the bytes asked for");
  if (response.header("content-range").empty() && object.bytes > unranged_bytes_max)
    return unavailable("the server ignores ranges, and the object is too large to read whole each time");
  return *claim.first;
}

// It has too few digits for a hash or a time.
bool may_be_count(const std::string& etag) {
  return std::ranges::count_if(etag, [](unsigned char c) { return std::isxdigit(c) != 0 && c != '0'; }) < 6;
}

// The same URL by another scheme is no other place.
bool is_redirected(const HttpResponse& response, const std::string& path) {
  const auto place_of = [](const std::string& url) { return percent_decoded(url.substr(url.find("://"))); };
  return !is_in_bucket(path) && is_url(response.final_url) && place_of(response.final_url) != place_of(path);
}

// Then not even its size and time hint that it is a mirror's copy.
bool is_count_behind_redirect(const HttpResponse& response, const std::string& path) {
  const auto place_of = [](const std::string& url) { return percent_decoded(url.substr(0, url.find('?'))); };
  const std::string etag = response.header("etag");
  return stamp_of(etag) != 0 && may_be_count(etag) && place_of(response.final_url) != place_of(path);
}

// Tells apart the copies behind a redirect. A signed link has other parameters each time.
std::uint32_t copy_in(const HttpResponse& response, std::uint32_t edition) {
  const std::string& url = response.final_url;
  const std::string place = check_for_secrets(url) ? url : url.substr(0, url.find('?'));
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(place.data(), place.size(), edition));
}

// An ETag tells apart only the states of one URL, and some servers just count those. So the time, and where a
// redirect led, make the edition. They are no part of the pin, since mirrors differ in them.
Object object_in(const HttpResponse& response, const std::string& path, bool is_astray) {
  const Claim claim(response);
  Object object{path, claim.object_bytes.value_or(0), claim.stamp()};
  if (is_in_bucket(path) && object.stamp != 0) return object;  // as a listing gives it
  object.edition = (claim.etag != 0 ? Object::by_etag : 0) | (is_astray ? Object::under_another_name : 0);
  std::string place = response.final_url.substr(0, response.final_url.find('?'));
  const std::string etag = response.header("etag");
  if (etag.starts_with("W/") || is_count_behind_redirect(response, path))
    object.edition |= Object::by_count;
  else if (!may_be_count(etag) && claim.time != 0)
    place.clear();  // mirrors that agree on both have one edition
  // Any ETag may be made of a size and a time, so only the bytes tell a mirror's copy from another file.
  if (is_redirected(response, path)) object.edition |= Object::by_count;
  object.set_edition(object.stamp == 0 ? std::random_device()()
                                       : static_cast<std::uint32_t>(
                                             XXH3_64bits_withSeed(place.data(), place.size(), claim.time)));
  return object;
}

// libcurl resolves ".." once the bucket's keys have been chosen.
bool leaves_its_bucket(const std::string& key) {
  std::vector<std::string> parts;
  boost::split(parts, key, boost::is_any_of("/"));
  int depth = 0;
  for (const std::string& part : parts) {
    depth += part == ".." ? -1 : part.empty() || part == "." ? 0 : 1;
    if (depth < 0) return true;
  }
  return false;
}

}  // namespace

std::pair<std::string, std::string> bucket_and_key(const std::string& path) {
  const std::size_t start = std::strlen("s3://"), slash = std::min(path.find('/', start), path.size());
  return {path.substr(start, slash - start), path.substr(std::min(slash + 1, path.size()))};
}

std::int64_t stamp_of(std::string_view etag_or_date) {
  if (etag_or_date.starts_with("W/")) etag_or_date.remove_prefix(2);
  std::string bare(etag_or_date);
  std::erase(bare, '"');
  return bare.empty() ? 0 : static_cast<std::int64_t>(XXH3_64bits(bare.data(), bare.size()) | 1);
}

Cloud* WebStore::cloud_of(const std::string& path) {
  if (!is_in_bucket(path)) return nullptr;
  return path.starts_with("s3://") ? static_cast<Cloud*>(&aws_) : &google_;
}

Result<HttpRequest> WebStore::request_for(const std::string& path) {
  TW_TRY(check_for_secrets(path));
  const auto [bucket, key] = bucket_and_key(path);
  if (is_in_bucket(path) && leaves_its_bucket(key))
    return bad_input(path + R"( leads out of its bucket by ".."; name the bucket itself in [field] files)");
  Result<HttpRequest> request =
      is_in_bucket(path) ? cloud_of(path)->request(bucket, key) : HttpRequest{encoded_url(path)};
  if (!request) return unavailable(fmt::format("{} cannot be read: {}", path, request.error().message));
  return request;
}

Result<HttpResponse> WebStore::attempt(const std::string& path, HttpRequest request, const BodySink& sink,
                                       Tries& tries) {
  if (!tries.wait_for_turn()) return tries.error();
  request.silence_max = std::max(request.silence_max, tries.silence_max());
  std::optional<Pace::Turn> turn;
  if (pace_) turn.emplace(*pace_, path, !request.url.starts_with("http:"));
  request.late_after = repeats_.note_request(path);
  if (request.method.empty()) request.may_repeat = [&] { return repeats_.may_repeat(path); };
  Result<HttpResponse> response = http_.perform(request, sink);
  TW_TRY(response);
  const long status = response->status;
  if (turn && (status == 429 || status >= 500 || !response->broken.empty()))
    turn->note_trouble();
  else if (turn && response->body_bytes <= small_reply_bytes)
    turn->note_served(response->took);
  turn.reset();
  Cloud* const cloud = cloud_of(path);
  const bool has_learnt =
      cloud && status >= 300 && cloud->learn(bucket_and_key(path).first, request, *response);
  if (is_success(*response) || status == 404) {
    throttles_.note_served(path);
    repeats_.note_served(path, response->wait);
  }
  // A server that gives no reason is only busy if it serves others meanwhile.
  const bool is_throttled =
      status == 429 ||
      (status == 503 && (cloud || response->headers.contains("retry-after") ||
                         response->error_code() == "SlowDown" || repeats_.has_served_lately(path)));
  if (Broker* const broker = Broker::of_this_thread(); broker && (is_throttled || is_success(*response)))
    broker->note({is_throttled, response->wait, response->took - response->wait, response->body_bytes});

  if (is_denied(*response)) {
    tries.note(fmt::format("access is denied ({}); {}", response->summary(),
                           cloud ? cloud->advice(request, *response)
                                 : "if it needs a login, check this machine's ~/.netrc"),
               has_learnt);
  } else if (is_throttled) {
    tries.note_throttled(fmt::format("the server is throttling requests ({})", response->summary()),
                         response->retry_after);
  } else if (status == 404 || status == 410) {
    tries.note(fmt::format("there is no such object (HTTP {})", status), false);
  } else if (status >= 300) {
    const bool timed_out = status == 408 || response->error_code() == "RequestTimeout";  // S3's is a 400
    tries.note("the server answered " + response->summary(), status >= 500 || timed_out || has_learnt);
  } else if (!response->broken.empty()) {
    tries.note(response->broken, true, response->timed_out);
  } else {
    tries.note("the server's answer is incomplete", true);
  }
  return response;
}

std::size_t WebStore::callers_wanted(const std::string& path) {
  return pace_ ? pace_->callers_wanted(path) : Objects::callers_wanted(path);
}

Result<std::optional<Object>> WebStore::stat(const std::string& path) {
  Bytes none;
  return stat_with_head(path, none);
}

Result<std::optional<Object>> WebStore::stat_with_head(const std::string& path, Bytes& head) {
  const std::size_t head_bytes = is_document(path) ? 0 : head.size();
  Tries tries(path, throttles_);
  std::optional<std::uint64_t> last_bytes;
  // A server may redirect GET and not HEAD, so it is asked as a read would ask. That does not matter for a
  // bucket, nor for a document, whose text is pinned.
  bool by_head = (is_in_bucket(path) && head_bytes == 0) || is_document(path), has_tried_both = false;
  for (;;) {
    Result<HttpRequest> request = request_for(path);
    TW_TRY(request);
    request->head = by_head;
    request->range = by_head ? "" : fmt::format("0-{}", std::max(head_bytes, glance_bytes) - 1);
    head.clear();
    bool is_worded = false;
    std::size_t received = 0;
    const auto glance = [&](const HttpResponse& answer, ByteView body) {
      const bool is_range = answer.status == 206;
      if (received == 0)
        is_worded =
            is_success(answer) &&
            is_note_for(path, answer, is_range ? body.first(std::min(body.size(), glance_bytes)) : body);
      received += body.size();
      if (is_range && received <= head_bytes) append(head, body);
      // To hang up would cost the next request a new connection.
      return received <= std::max(is_range ? head_bytes : 0, glance_bytes_max);
    };
    const auto response = attempt(path, *request, glance, tries);
    TW_TRY(response);
    // A gateway before a bucket may answer GET with anything. Only a plain range spares the HEAD.
    if (is_in_bucket(path) && !by_head && !has_tried_both && is_success(*response) &&
        (response->status != 206 || Claim(*response).etag == 0 || is_worded || is_web_page(*response))) {
      by_head = true;
      continue;
    }
    if (is_success(*response) && response->header("x-goog-stored-content-encoding") == "gzip")
      return bad_input(path +
                       " is stored with Content-Encoding: gzip, so it has no ranges; upload it without that");
    const bool is_astray = !response->final_url.empty() && !keeps_name(*request, *response);
    // An archive may keep its objects under other names, such as their hashes.
    const bool is_binary = response->header("content-type").find("octet-stream") != std::string::npos;
    const bool is_note = by_head ? needs_a_glance(path, *response, is_astray)
                                 : is_worded && ((is_astray && !is_binary) || is_no_chunk(*response));
    // Only HEAD may show that a few words, though served in ranges, are not the object.
    if (!by_head && !is_note && is_worded && may_be_note(*response) && !std::exchange(has_tried_both, true)) {
      by_head = true;
      continue;
    }
    const long status = response->status;
    // A web server sends whoever asks for a folder to its index.
    const bool is_absent = status == 404 || status == 410;
    const bool is_folder = (is_absent || is_success(*response) || status == 403) &&
                           keeps_name(*request, *response, path.ends_with('/') ? "" : "/");
    if (is_folder || (is_absent && !is_astray)) return std::nullopt;
    if (is_astray && (is_absent || response->final_url.ends_with('/')))
      tries.note("the server redirects to something else", true);
    else if (is_success(*response) && is_web_page(*response))
      tries.note("the server answered with a web page", true);
    else if (is_note)
      tries.note("the server answered with a message", true);
    else if (const Claim claim(*response);
             is_success(*response) && claim.object_bytes && response->broken.empty()) {
      // A note may have any type. So what is as small, and has no stamp, must come twice with the same size.
      const bool is_first = !last_bytes;
      if (claim.stamp() != 0 || *claim.object_bytes > note_bytes_max ||
          std::exchange(last_bytes, claim.object_bytes) == claim.object_bytes) {
        Object object = object_in(*response, path, is_astray);
        // As fetch() would take it.
        if (claim.end != received || head.size() != received || vet(*response, head, object, 0) != 0u)
          head.clear();
        return object;
      }
      if (is_first) continue;
      tries.note("the server gives it another size each time", true);
    }
    // Some servers answer GET only. Others give a size only to HEAD, as for an empty object.
    const bool wants_other =
        by_head ? status == 200 || status == 400 || status == 403 || status == 405 || status == 501
                : status == 416 || (is_success(*response) && !Claim(*response).object_bytes && !is_note &&
                                    !is_web_page(*response));
    if (wants_other && (by_head || !has_tried_both))
      by_head = !by_head, has_tried_both = true;
    else if (!tries.rest())
      return tries.error();
  }
}

Result<> WebStore::read(const Object& object, std::uint64_t offset, std::span<std::byte> to) {
  if (offset > object.bytes || to.size() > object.bytes - offset)
    return failure(object.path + " is damaged: it refers to bytes beyond its end");
  if (Broker* const broker = Broker::of_this_thread()) {
    const Result<bool> is_supplied = broker->supply(offset, to);
    TW_TRY(is_supplied);
    if (*is_supplied) return {};
  }
  std::set<std::uint32_t> strangers;
  TW_TRY(fetch(object, offset, to, object.sample ? &strangers : nullptr));
  const auto at_hand = [&](std::uint64_t at, std::span<std::byte> piece) -> Result<> {
    if (at < offset || at + piece.size() > offset + to.size()) return fetch(object, at, piece, nullptr);
    std::copy_n(to.data() + (at - offset), piece.size(), piece.data());
    return {};
  };
  for (const std::uint32_t copy : strangers)
    if (copy != object.edition)
      TW_TRY(editions_.check(object, copy, [&] { return check_sample(object, at_hand); }));
  return {};
}

Result<> WebStore::fetch(const Object& object, std::uint64_t offset, std::span<std::byte> to,
                         std::set<std::uint32_t>* strangers) {
  int signs_of_change = 0, overlong_bodies = 0;
  for (Tries tries(object.path, throttles_); !to.empty();) {
    Result<HttpRequest> request = request_for(object.path);
    TW_TRY(request);
    request->range = fmt::format("{}-{}", offset, offset + to.size() - 1);
    std::optional<Result<std::uint64_t>> position;  // of the body's next byte in the object
    const std::pair asked{offset, to};
    std::uint64_t end = 0;  // of the body in the object, as it is stated
    bool is_overlong = false;
    const auto take = [&](const HttpResponse& response, ByteView body) {
      if (!is_success(response)) return false;
      if (!position) {
        position = vet(response, body, object, offset);
        end = Claim(response).end.value_or(object.bytes);
      }
      if (!*position) return false;
      is_overlong = **position + body.size() > end;
      if (is_overlong || to.empty()) return false;
      const std::size_t skipped = std::min<std::uint64_t>(offset - **position, body.size());
      const std::size_t taken = std::min(body.size() - skipped, to.size());
      std::copy_n(body.data() + skipped, taken,
                  to.data());  // g++ 12 makes std::ranges::copy a loop over bytes
      **position += body.size();
      offset += taken;
      to = to.subspan(taken);
      taken > 0 ? tries.note_progress() : Pulse::beat();
      return true;
    };
    const auto response = attempt(object.path, *request, take, tries);
    TW_TRY(response);
    if (strangers && position && *position) {
      const Object found = object_in(*response, object.path, !keeps_name(*request, *response));
      if (is_redirected(*response, object.path))
        strangers->insert(copy_in(*response, found.edition));
      else if (found.edition != object.edition)
        strangers->insert(found.edition);
      if (found.edition != object.edition && object.is_sample_whole == false &&
          is_count_behind_redirect(*response, object.path)) {
        TW_TRY(check_sample(object, [&](std::uint64_t at, std::span<std::byte> piece) {
          return fetch(object, at, piece, nullptr);
        }));
        return unavailable(
            object.path +
            " cannot be read: it now leads to a copy that `submit` did not see, whose ETag is a mere count, "
            "and which is too large to compare; submit again, with [field] pin = \"bytes\" or with the URL "
            "behind the redirect");
      }
    }
    if (is_overlong) {
      std::tie(offset, to) = asked;
      tries.note("the server's answer is longer than the range that it states",
                 ++overlong_bodies < overlong_bodies_max);
    }
    // It may have shrunk, even to nothing.
    if (response->status == 416 || (!position && is_success(*response) && response->broken.empty()))
      position = vet(*response, {}, object, offset);
    Result<> if_it_lasts;
    if (position && !*position) {
      // An excuse may be a plain file, which is served in ranges and with an ETag of its own.
      const Claim claim(*response);
      const bool is_astray = !keeps_name(*request, *response);
      if (is_astray && claim.object_bytes != object.bytes &&
          (object.edition & Object::under_another_name) == 0) {
        tries.note("the server redirects to something of another size", true);
      } else {
        tries.note(position->error().message, true);
        if (position->error().kind == Error::Kind::failure && ++signs_of_change >= signs_of_change_min) {
          const Object found{object.path, claim.object_bytes.value_or(object.bytes), claim.stamp()};
          const bool may_be_excuse = found.bytes != object.bytes && (is_astray || response->status == 200);
          if_it_lasts = restorations_.wait_for_server(object, found, may_be_excuse);
          if (if_it_lasts) if_it_lasts = tl::unexpected(position->error());
        }
      }
    }
    if (!to.empty() && !tries.rest()) return if_it_lasts ? tries.error() : if_it_lasts;
  }
  restorations_.note_whole(object);
  return {};
}

Result<std::string> WebStore::get_text(const std::string& path, const std::string& query,
                                       const std::function<bool(const std::string&, bool)>& will_do) {
  for (Tries tries(path, throttles_);;) {
    Result<HttpRequest> request = request_for(path);
    TW_TRY(request);
    request->url += query;
    std::string text;
    const auto take = [&](const HttpResponse&, ByteView body) {
      text.append(reinterpret_cast<const char*>(body.data()), body.size());
      Pulse::beat();
      return text.size() <= text_bytes_max;
    };
    const auto response = attempt(path, *request, take, tries);
    TW_TRY(response);
    const long status = response->status;
    // Some servers answer 500 for every folder. It is believed only at the last try.
    bool has_none = status >= 400 && status <= 501 && status != 408 && status != 429;
    if (status == 200 && response->broken.empty() && text.size() <= text_bytes_max) {
      const bool is_list = will_do(text, !keeps_name(*request, *response));
      if (is_list && (is_in_bucket(path) || is_closed(text))) return text;
      tries.note(is_list ? "the index is incomplete, as it lacks its closing tag"
                         : "the server's answer is incomplete, or not a list of what it holds",
                 true);
      has_none = true;
    }
    if (tries.rest()) continue;
    const Error error = tries.error().value();
    return (is_in_bucket(path) ? is_denial(error) : has_none) ? bad_input(error.message) : tries.error();
  }
}

}  // namespace tidewright::platform
