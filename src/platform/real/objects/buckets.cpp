#include "platform/real/objects/buckets.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

#include "base/arithmetic.hpp"
#include "platform/real/objects/objects.hpp"
#include "platform/real/objects/web_store.hpp"
#include "platform/real/transfers.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t part_bytes_min = 16 * MiB, parts_max = 10'000;
constexpr std::size_t parts_at_once = 8, part_bytes_at_once = 128 * MiB, removals_at_once = 32;
constexpr std::size_t read_bytes_max = 256 * MiB;
constexpr auto storing_time_max = 30s, joining_time_max = 600s;  // for which a server may be silent
constexpr long not_found = 404, precondition_failed = 412, bad_range = 416, not_implemented = 501;

Result<std::string> md5_header(ByteView bytes) {
  std::array<unsigned char, 16> digest{};
  if (EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_md5(), nullptr) != 1)
    return failure("OpenSSL gives no MD5, by which buckets check what they are sent");
  std::array<unsigned char, 25> text{};
  EVP_EncodeBlock(text.data(), digest.data(), digest.size());
  return fmt::format("Content-MD5: {}", reinterpret_cast<const char*>(text.data()));
}

std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

bool is_googles(const std::string& url) { return url.starts_with("gs:"); }

Version version_in(const HttpResponse& response, const std::string& url) {
  if (response.status == not_found) return Version::of_free_name(url);
  const std::string generation = is_googles(url) ? response.header("x-goog-generation") : "";
  return {generation.empty() ? "If-Match: " + response.header("etag")
                             : "x-goog-if-generation-match: " + generation,
          true};
}

std::string query_of(const Upload& upload) { return "uploadId=" + percent_encoded(upload.id); }

std::uint64_t hash_onto(std::uint64_t hash, ByteView piece) {
  return XXH3_64bits_withSeed(piece.data(), piece.size(), hash);
}

// S3 sends the status of a slow write before it knows the outcome, so an error may follow status 200. This
// gives the response the status that the error would have had.
void take_error_from_body(HttpResponse& response, std::string_view body, Tries& tries) {
  if (response.status / 100 != 2 || body.find("<Error") == body.npos) return;
  response.error_body = body;
  const std::string code = response.error_code(), why = "the server answered " + response.summary();
  code == "SlowDown" ? tries.note_throttled(why, response.retry_after) : tries.note(why, true);
  response.status = code == "PreconditionFailed"                    ? precondition_failed
                    : code == "NoSuchUpload" || code == "NoSuchKey" ? not_found
                                                                    : 500;
}

}  // namespace

Version Version::of_free_name(const std::string& url) {
  return {is_googles(url) ? "x-goog-if-generation-match: 0" : "If-None-Match: *", false};
}

Fingerprint Fingerprint::of(ByteView contents) {
  Fingerprint print{.bytes = contents.size()};
  for (std::uint64_t at = 0; at < contents.size(); at += part_bytes_min)
    print.hash = hash_onto(print.hash, contents.subspan(at, std::min(part_bytes_min, contents.size() - at)));
  return print;
}

struct Buckets::Call {
  std::string method, url, query;
  ByteView body;
  std::string condition, range;
  std::vector<long> expected;  // statuses other than success that the caller looks into
  std::string element;         // that the answer must have
  std::chrono::seconds silence_max = storing_time_max;
  bool precedes_write = false;

  bool writes() const { return method != "GET" && method != "HEAD"; }
};

Result<> check_bucket_url(const std::string& url) {
  if (!check_for_secrets(url))
    return bad_input(
        "the URL holds a password, a token or a signature; give those by the usual variables or files");
  const auto [bucket, key] = bucket_and_key(url);
  const std::string parts = "/" + key + (key.empty() || key.ends_with('/') ? "" : "/");
  if (!check_bucket_name(bucket, ":"))
    return bad_input(url + R"(: a bucket's name may have only letters, digits, ".", "-" and "_")");
  for (const char* odd : {"//", "/./", "/../"})
    if (parts.find(odd) != parts.npos) return bad_input(fmt::format(R"({}: leave out the "{}")", url, odd));
  return {};
}

Buckets::Buckets() : store_(std::make_unique<WebStore>(RestorePatience(), usual_wait_while_throttled)) {
  store_->google_.ask_to_write();
}

Buckets& Buckets::get() {
  static auto* const buckets = new Buckets;  // never destroyed: a write that hangs may outlive main()
  return *buckets;
}

Result<HttpResponse> Buckets::perform(const Call& call, Bytes* body) {
  const auto fail = [&](std::string why) {
    // The advice is meant for readers of public winds.
    if (const std::size_t advice = why.find(". If the bucket is public"); advice != why.npos)
      why.replace(advice, why.npos, ", and that they may list, read, write and delete there");
    return unavailable(fmt::format("{} cannot be {}: {}", call.url,
                                   call.writes() || call.precedes_write ? "written" : "read", why));
  };
  std::vector<std::string> headers;
  if (!call.condition.empty()) headers.push_back(call.condition);
  if (call.writes()) {
    const Result<std::string> md5 = md5_header(call.body);
    TW_TRY(md5);
    headers.push_back(*md5);
    headers.emplace_back("Content-Type: application/octet-stream");
  }
  const auto [bucket, key] = bucket_and_key(call.url);
  Bytes unwanted;
  Bytes& received = body != nullptr ? *body : unwanted;
  const auto take = [&](const HttpResponse&, ByteView piece) {
    append(received, piece);
    return received.size() <= read_bytes_max;
  };
  for (Tries tries(call.url, store_->throttles_);;) {
    Result<HttpRequest> request = store_->cloud_of(call.url)->request(bucket, key);
    if (!request) return fail(request.error().message);
    request->url += call.query;
    request->head = call.method == "HEAD";
    if (call.writes()) request->method = call.method;
    request->body = call.body;
    request->range = call.range;
    request->silence_max = call.silence_max;
    std::ranges::copy(headers, std::back_inserter(request->headers));
    received.clear();
    Result<HttpResponse> response = store_->attempt(call.url, *request, take, tries);
    if (!response) return tries.reason().empty() ? response : fail(tries.reason());
    if (call.writes()) take_error_from_body(*response, text_of(received), tries);
    if (response->status == not_implemented && !call.condition.empty()) {
      Call plain = call;  // for a server that has no conditional writes
      plain.condition.clear();
      return perform(plain, body);
    }
    const std::string code = response->error_code();
    if (code == "NoSuchBucket") return fail("there is no such bucket; make it first");
    if (std::ranges::count(call.expected, response->status) > 0) return response;
    if (received.size() > read_bytes_max) return fail("it is too large to be one of ours");
    // A proxy may answer anything with a page of excuses, which has no ETag.
    const bool is_answer = call.method == "DELETE" ? received.empty()
                           : call.element.empty()  ? !response->header("etag").empty()
                                                   : !xml_element(text_of(received), call.element).empty();
    if (response->status / 100 == 2 && response->broken.empty() && is_answer) return response;
    if (code == "BadDigest" || code == "ConditionalRequestConflict" || code == "OperationAborted")
      tries.note("the server answered " + response->summary(), true);
    if (!tries.rest()) return fail(tries.reason());
  }
}

Result<> Buckets::put(const std::string& url, ByteView bytes) {
  TW_TRY(perform({.method = "PUT", .url = url, .body = bytes}));
  return {};
}

Result<bool> Buckets::put_if(const std::string& url, const Version& version, ByteView bytes) {
  const auto response = perform({.method = "PUT",
                                 .url = url,
                                 .body = bytes,
                                 .condition = version.condition,
                                 .expected = {not_found, precondition_failed}});
  TW_TRY(response);
  if (response->status / 100 == 2) return true;
  return holds(url, Fingerprint::of(bytes));  // an earlier try may have worked, and lost its reply
}

Result<bool> Buckets::put_file_if(const std::string& url, const Version& version,
                                  const std::filesystem::path& file) try {
  namespace ipc = boost::interprocess;
  const ipc::mapped_region region(ipc::file_mapping(file.c_str(), ipc::read_only), ipc::read_only);
  const ByteView bytes(static_cast<const std::byte*>(region.get_address()), region.get_size());
  // Cloud Storage has no conditions on multipart uploads, and takes an object of any size in one request.
  if (bytes.size() <= part_bytes_min || is_googles(url)) return put_if(url, version, bytes);
  const Result<std::string> id = begin_upload(url);
  TW_TRY(id);
  if (id->empty()) return put_if(url, version, bytes);
  Upload upload{url, *id};
  Result<bool> is_written = put_parts(upload, version, bytes);
  if (!is_written.value_or(false)) std::ignore = abort(upload);  // the first error is the one to report
  return is_written;
} catch (const boost::interprocess::interprocess_exception& error) {
  return failure(fmt::format("cannot read {}: {}", file.string(), error.what()));
}

Result<bool> Buckets::put_parts(Upload& upload, const Version& version, ByteView bytes) {
  const std::uint64_t part_bytes = std::max(part_bytes_min, divide_up(bytes.size(), parts_max));
  upload.parts.resize(divide_up(bytes.size(), part_bytes));
  Transfers transfers(parts_at_once, part_bytes_at_once);
  for (std::size_t i = 0; i < upload.parts.size(); ++i) {
    const ByteView part = bytes.subspan(i * part_bytes, std::min(part_bytes, bytes.size() - i * part_bytes));
    TW_TRY(transfers.add(part_bytes, [&, i, part] {
      return put_part(upload, i, part).map([&](std::string etag) { upload.parts[i] = std::move(etag); });
    }));
  }
  TW_TRY(transfers.finish());
  // The parts may have taken hours, and some servers ignore the condition.
  const Result<Version> now = version_of(upload.url);
  TW_TRY(now);
  if (*now != version) return false;
  return complete(upload, Fingerprint::of(bytes), version).map(&std::optional<std::int64_t>::has_value);
}

Result<std::string> Buckets::begin_upload(const std::string& url) {
  Bytes answer;
  const auto response = perform({.method = "POST",
                                 .url = url,
                                 .query = "?uploads=",
                                 .expected = {not_implemented},
                                 .element = "UploadId"},
                                &answer);
  // Cloud Storage has separate rights for multipart uploads. A key that may not write fails at the plain
  // write.
  if (!response && is_denial(response.error())) return "";
  TW_TRY(response);
  return response->status == not_implemented ? "" : xml_element(text_of(answer), "UploadId");
}

Result<std::string> Buckets::put_part(const Upload& upload, std::size_t index, ByteView bytes) {
  return perform({.method = "PUT",
                  .url = upload.url,
                  .query = fmt::format("?partNumber={}&{}", index + 1, query_of(upload)),
                  .body = bytes})
      .map([](const HttpResponse& response) { return response.header("etag"); });
}

Result<std::optional<std::int64_t>> Buckets::complete(const Upload& upload, Fingerprint contents,
                                                      const Version& version) {
  std::string list = "<CompleteMultipartUpload>";
  for (std::size_t i = 0; i < upload.parts.size(); ++i)
    list += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", i + 1, upload.parts[i]);
  list += "</CompleteMultipartUpload>";
  Bytes answer;
  const auto response = perform({.method = "POST",
                                 .url = upload.url,
                                 .query = "?" + query_of(upload),
                                 .body = std::as_bytes(std::span(list)),
                                 .condition = is_googles(upload.url) ? "" : version.condition,
                                 .expected = {not_found, precondition_failed},
                                 .element = "ETag",
                                 .silence_max = joining_time_max},
                                &answer);
  TW_TRY(response);
  if (response->status / 100 == 2) {
    std::string etag = xml_element(text_of(answer), "ETag");
    for (const char* quote : {"&quot;", "&#34;"}) boost::replace_all(etag, quote, "");
    return stamp_of(etag);
  }
  // An earlier try may have worked, and lost its reply.
  return holds(upload.url, contents).map([](bool is_there) {
    return is_there ? std::optional<std::int64_t>(0) : std::nullopt;
  });
}

Result<> Buckets::abort(const Upload& upload) {
  auto response = perform(
      {.method = "DELETE", .url = upload.url, .query = "?" + query_of(upload), .expected = {not_found}});
  if (!response && is_denial(response.error()))
    response = perform({.method = "PUT",
                        .url = upload.url,
                        .query = "?partNumber=1&" + query_of(upload),
                        .expected = {not_found}});
  TW_TRY(response);
  return {};
}

Result<> Buckets::remove_if(const std::string& url, ByteView bytes) {
  Bytes there;
  const auto found = perform({.method = "GET", .url = url, .expected = {not_found}}, &there);
  TW_TRY(found);
  if (found->status == not_found || !std::ranges::equal(there, bytes)) return {};
  TW_TRY(perform({.method = "DELETE",
                  .url = url,
                  .condition = version_in(*found, url).condition,
                  .expected = {not_found, precondition_failed}}));
  return {};
}

Result<> Buckets::remove(const std::vector<std::string>& urls) {
  Transfers transfers(removals_at_once, 0);
  for (const std::string& url : urls) {
    const auto remove_one = [&] {
      return perform({.method = "DELETE", .url = url, .expected = {not_found}}).map([](const HttpResponse&) {
      });
    };
    TW_TRY(transfers.add(0, remove_one));
  }
  return transfers.finish();
}

Result<bool> Buckets::has(const std::string& url) {
  return perform({.method = "HEAD", .url = url, .expected = {not_found}})
      .map([](const HttpResponse& response) { return response.status != not_found; });
}

Result<Version> Buckets::version_of(const std::string& url) {
  return perform({.method = "HEAD", .url = url, .expected = {not_found}, .precedes_write = true})
      .map([&](const HttpResponse& response) { return version_in(response, url); });
}

Result<bool> Buckets::holds(const std::string& url, Fingerprint contents) {
  const auto head = perform({.method = "HEAD", .url = url, .expected = {not_found}});
  TW_TRY(head);
  if (head->status == not_found || head->header("content-length") != std::to_string(contents.bytes))
    return false;
  std::uint64_t hash = 0;
  for (std::uint64_t at = 0; at < contents.bytes; at += part_bytes_min) {
    const Result<Bytes> piece = read(url, at, std::min(part_bytes_min, contents.bytes - at));
    TW_TRY(piece);
    hash = hash_onto(hash, *piece);
  }
  return hash == contents.hash;
}

Result<Bytes> Buckets::read(const std::string& url, std::uint64_t offset, std::size_t bytes) {
  Bytes body;
  const auto response = perform({.method = "GET",
                                 .url = url,
                                 .range = fmt::format("{}-{}", offset, offset + bytes - 1),
                                 .expected = {not_found, bad_range}},
                                &body);
  TW_TRY(response);
  // Status 200 brings the whole object.
  const ByteView rest = ByteView(body).subspan(response->status == 200 ? std::min(offset, body.size()) : 0);
  return Bytes(rest.begin(), rest.begin() + static_cast<std::ptrdiff_t>(std::min(bytes, rest.size())));
}

Result<std::optional<Bytes>> Buckets::read(const std::string& url) {
  Bytes body;
  const auto response = perform({.method = "GET", .url = url, .expected = {not_found}}, &body);
  TW_TRY(response);
  return response->status == not_found ? std::nullopt : std::optional(std::move(body));
}

Result<std::vector<Object>> Buckets::objects_under(const std::string& prefix) {
  return store_->list_bucket(prefix, true).map(&WebStore::Listing::objects);
}

Result<std::vector<std::string>> Buckets::folders_in(const std::string& prefix) {
  return store_->list_bucket(prefix, false).map(&WebStore::Listing::folders);
}

}  // namespace tidewright::platform
