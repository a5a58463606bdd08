#include "platform/real/objects/buckets.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>

#include "base/arithmetic.hpp"
#include "platform/real/files.hpp"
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

}  // namespace

struct Buckets::Call {
  std::string method, url, query;
  ByteView body;
  std::string header;
  std::vector<long> expected;  // statuses other than success that the caller looks into
  std::string element;         // that the answer must have, since S3 may report an error with status 200
  std::chrono::seconds silence_max = storing_time_max;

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
    return unavailable(fmt::format("{} cannot be {}: {}", call.url, call.writes() ? "written" : "read", why));
  };
  std::vector<std::string> headers;
  if (!call.header.empty()) headers.push_back(call.header);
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
    request->silence_max = call.silence_max;
    std::ranges::copy(headers, std::back_inserter(request->headers));
    received.clear();
    Result<HttpResponse> response = store_->attempt(call.url, *request, take, tries);
    if (!response) return tries.reason().empty() ? response : fail(tries.reason());
    const std::string code = response->error_code();
    if (code == "NoSuchBucket") return fail("there is no such bucket; make it first");
    if (std::ranges::count(call.expected, response->status) > 0) return response;
    if (received.size() > read_bytes_max) return fail("it is too large to be one of ours");
    // A proxy may answer anything with a page of excuses, which has no ETag.
    const bool is_answer = call.method == "DELETE" ||
                           (call.element.empty() ? !response->header("etag").empty()
                                                 : !xml_element(text_of(received), call.element).empty());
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

Result<> Buckets::put_once(const std::string& url, ByteView bytes) {
  constexpr long exists = 412, not_implemented = 501;
  const auto response =
      perform({.method = "PUT",
               .url = url,
               .body = bytes,
               .header = url.starts_with("gs:") ? "x-goog-if-generation-match: 0" : "If-None-Match: *",
               .expected = {exists, not_implemented}});
  TW_TRY(response);
  if (response->status == not_implemented) return put(url, bytes);
  if (response->status != exists) return {};
  const auto there = read(url);
  TW_TRY(there);
  if (*there && std::ranges::equal(**there, bytes)) return {};
  return failure(url + " has been written by another program meanwhile; let only one write there at a time");
}

Result<> Buckets::put_file(const std::string& url, const std::filesystem::path& file) {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(file, error);
  if (error) return failure(fmt::format("cannot read {}: {}", file.string(), error.message()));
  if (size <= part_bytes_min)
    return read_part(file, 0, size).and_then([&](const Bytes& bytes) { return put(url, bytes); });
  Bytes answer;
  TW_TRY(perform({.method = "POST", .url = url, .query = "?uploads=", .element = "UploadId"}, &answer));
  const std::string upload = "uploadId=" + percent_encoded(xml_element(text_of(answer), "UploadId"));
  Result<> written = put_parts(url, upload, file, size);
  if (!written) std::ignore = perform({.method = "DELETE", .url = url, .query = "?" + upload});
  return written;
}

Result<> Buckets::put_parts(const std::string& url, const std::string& upload,
                            const std::filesystem::path& file, std::uint64_t size) {
  const std::uint64_t part_bytes = std::max(part_bytes_min, divide_up(size, parts_max));
  std::vector<std::string> parts(divide_up(size, part_bytes));
  Transfers transfers(parts_at_once, part_bytes_at_once);
  for (std::size_t i = 0; i < parts.size(); ++i) {
    const auto put_part = [&, i]() -> Result<> {
      const Result<Bytes> bytes =
          read_part(file, i * part_bytes, std::min(part_bytes, size - i * part_bytes));
      TW_TRY(bytes);
      const auto response = perform({.method = "PUT",
                                     .url = url,
                                     .query = fmt::format("?partNumber={}&{}", i + 1, upload),
                                     .body = *bytes});
      TW_TRY(response);
      parts[i] = fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", i + 1,
                             response->header("etag"));
      return {};
    };
    TW_TRY(transfers.add(part_bytes, put_part));
  }
  TW_TRY(transfers.finish());
  const std::string list =
      fmt::format("<CompleteMultipartUpload>{}</CompleteMultipartUpload>", fmt::join(parts, ""));
  TW_TRY(perform({.method = "POST",
                  .url = url,
                  .query = "?" + upload,
                  .body = std::as_bytes(std::span(list)),
                  .element = "ETag",
                  .silence_max = joining_time_max}));
  return {};
}

Result<> Buckets::remove(const std::vector<std::string>& urls) {
  Transfers transfers(removals_at_once, 0);
  for (const std::string& url : urls) {
    const auto remove_one = [&] {
      return perform({.method = "DELETE", .url = url, .expected = {404}}).map([](const HttpResponse&) {});
    };
    TW_TRY(transfers.add(0, remove_one));
  }
  return transfers.finish();
}

Result<bool> Buckets::has(const std::string& url) {
  return perform({.method = "HEAD", .url = url, .expected = {404}}).map([](const HttpResponse& response) {
    return response.status != 404;
  });
}

Result<std::optional<Bytes>> Buckets::read(const std::string& url) {
  Bytes body;
  const auto response = perform({.method = "GET", .url = url, .expected = {404}}, &body);
  TW_TRY(response);
  return response->status == 404 ? std::nullopt : std::optional(std::move(body));
}

Result<std::vector<Object>> Buckets::objects_under(const std::string& prefix) {
  return store_->list_bucket(prefix, true).map(&WebStore::Listing::objects);
}

Result<std::vector<std::string>> Buckets::folders_in(const std::string& prefix) {
  return store_->list_bucket(prefix, false).map(&WebStore::Listing::folders);
}

}  // namespace tidewright::platform
