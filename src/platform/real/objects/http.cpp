#include "platform/real/objects/http.hpp"

#include <curl/curl.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>

namespace tidewright::platform {
namespace {

constexpr long connect_seconds_max = 5;
constexpr long buffer_bytes = 256 * KiB;  // the default of 16 KiB costs a third of the speed
constexpr std::size_t headers_max = 256;
constexpr const char* empty_body_sha256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

struct Curl {
  void* library = ::dlopen(TIDEWRIGHT_CURL_SONAME, RTLD_NOW | RTLD_LOCAL);
  template <class Function>
  Function* find(const char* name) const {
    return library != nullptr ? reinterpret_cast<Function*>(::dlsym(library, name)) : nullptr;
  }
#define TW_FIND(name) decltype(&::curl_##name) name = find<decltype(::curl_##name)>("curl_" #name)
  TW_FIND(global_init);
  TW_FIND(easy_init);
  TW_FIND(easy_reset);
  TW_FIND(easy_setopt);
  TW_FIND(easy_perform);
  TW_FIND(easy_getinfo);
  TW_FIND(easy_strerror);
  TW_FIND(easy_cleanup);
  TW_FIND(slist_append);
  TW_FIND(slist_free_all);
#undef TW_FIND
  bool usable = library != nullptr && global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK;
};

const Curl& curl() {
  static const Curl loaded;
  return loaded;
}

const char* variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr && *value != 0 ? value : nullptr;
}

// The first that is here. libcurl knows only the place on the system that built it, and a variable may have
// come from another machine, as under Slurm. Beside this file, libcurl trusts a folder: /etc/ssl/certs.
const char* ca_file_for(const HttpRequest& request) {
  for (const char* path : {request.ca_file.c_str(), variable("CURL_CA_BUNDLE"), variable("SSL_CERT_FILE"),
                           "/etc/ssl/certs/ca-certificates.crt",  // Debian, Ubuntu
                           "/etc/pki/tls/certs/ca-bundle.crt",    // RHEL, Fedora
                           "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",
                           "/etc/ssl/ca-bundle.pem",  // SUSE
                           "/etc/ssl/cert.pem"}) {
    if (path != nullptr && ::access(path, F_OK) == 0) return path;
  }
  return nullptr;
}

struct Transfer {
  CURL* handle;
  const BodySink& sink;
  HttpResponse response;
  bool ended_by_sink = false;
};

std::size_t on_header(char* text, std::size_t /*one*/, std::size_t size, void* context) {
  HttpResponse& response = static_cast<Transfer*>(context)->response;
  const std::string line(text, size);
  if (line.starts_with("HTTP/")) response.headers.clear();  // those of a redirect
  if (const std::size_t colon = line.find(':');
      colon != std::string::npos && response.headers.size() < headers_max)
    response.headers[boost::to_lower_copy(line.substr(0, colon))] = boost::trim_copy(line.substr(colon + 1));
  return size;
}

std::size_t on_body(char* bytes, std::size_t /*one*/, std::size_t size, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  curl().easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &transfer.response.status);
  transfer.ended_by_sink = !transfer.sink(transfer.response, std::as_bytes(std::span(bytes, size)));
  return transfer.ended_by_sink ? CURL_WRITEFUNC_ERROR : size;
}

// Returns the list of headers, which must outlive the transfer.
curl_slist* configure(const HttpRequest& request, Transfer& transfer) {
  const auto set = [&](CURLoption option, auto value) { curl().easy_setopt(transfer.handle, option, value); };
  curl().easy_reset(transfer.handle);
  set(CURLOPT_URL, request.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_REDIR_PROTOCOLS_STR, request.url.starts_with("https:") ? "https" : "http,https");
  set(CURLOPT_FOLLOWLOCATION, long{request.follows_redirects});
  set(CURLOPT_MAXREDIRS, 8L);
  set(CURLOPT_NOBODY, long{request.head});
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_USERAGENT, "tidewright");
  set(CURLOPT_BUFFERSIZE, buffer_bytes);
  set(CURLOPT_CONNECTTIMEOUT, connect_seconds_max);
  set(CURLOPT_LOW_SPEED_LIMIT, 1024L);
  set(CURLOPT_LOW_SPEED_TIME, long{request.silence_max.count()});
  set(CURLOPT_HEADERFUNCTION, on_header);
  set(CURLOPT_HEADERDATA, &transfer);
  set(CURLOPT_WRITEFUNCTION, on_body);
  set(CURLOPT_WRITEDATA, &transfer);
  if (!request.range.empty()) set(CURLOPT_RANGE, request.range.c_str());
  set(CURLOPT_CAINFO, ca_file_for(request));
  if (const char* folder = variable("SSL_CERT_DIR")) set(CURLOPT_CAPATH, folder);
  if (!request.signing) {
    set(CURLOPT_NETRC, long{CURL_NETRC_OPTIONAL});
    return nullptr;
  }

  const AwsSigning& aws = *request.signing;
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", aws.region).c_str());
  set(CURLOPT_USERNAME, aws.key_id.c_str());
  set(CURLOPT_PASSWORD, aws.secret.c_str());
  curl_slist* headers =
      curl().slist_append(nullptr, fmt::format("x-amz-content-sha256: {}", empty_body_sha256).c_str());
  if (!aws.session_token.empty())
    headers = curl().slist_append(headers, ("x-amz-security-token: " + aws.session_token).c_str());
  set(CURLOPT_HTTPHEADER, headers);
  return headers;
}

}  // namespace

Http::~Http() {
  if (process_ != ::getpid()) return;
  for (void* handle : idle_) curl().easy_cleanup(handle);
}

void* Http::take_handle() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(process_, ::getpid()) != ::getpid()) idle_.clear();  // their connections are the parent's
  if (idle_.empty()) return curl().easy_init();
  void* handle = idle_.back();
  idle_.pop_back();
  return handle;
}

Result<HttpResponse> Http::perform(const HttpRequest& request, const BodySink& sink) {
  if (!curl().usable)
    return unavailable("libcurl cannot be loaded; install " TIDEWRIGHT_CURL_SONAME ", or use the bundle");
  Transfer transfer{take_handle(), sink};
  TW_CHECK(transfer.handle != nullptr);
  curl_slist* headers = configure(request, transfer);
  std::array<char, CURL_ERROR_SIZE> reason{};
  curl().easy_setopt(transfer.handle, CURLOPT_ERRORBUFFER, reason.data());
  const CURLcode code = curl().easy_perform(transfer.handle);

  HttpResponse& response = transfer.response;
  const char* final_url = nullptr;
  curl().easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &response.status);
  curl().easy_getinfo(transfer.handle, CURLINFO_EFFECTIVE_URL, &final_url);
  response.final_url = final_url != nullptr ? final_url : "";
  if (code != CURLE_OK && !transfer.ended_by_sink)
    response.broken = reason[0] != 0 ? reason.data() : curl().easy_strerror(code);
  response.timed_out = code == CURLE_OPERATION_TIMEDOUT;

  curl().easy_reset(transfer.handle);
  curl().slist_free_all(headers);
  const std::lock_guard lock(mutex_);
  idle_.push_back(transfer.handle);
  return std::move(response);
}

std::string percent_encoded(std::string_view text, std::string_view kept) {
  std::string encoded;
  for (const char c : text) {
    const auto code = static_cast<unsigned char>(c);
    const bool is_plain = (code < 128 && std::isalnum(code) != 0) ||
                          std::string_view("-._~").find(c) != std::string_view::npos ||
                          kept.find(c) != std::string_view::npos;
    encoded += is_plain ? std::string(1, c) : fmt::format("%{:02X}", code);
  }
  return encoded;
}

std::string percent_decoded(std::string_view text) {
  std::string decoded;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const std::string_view digits = text.substr(at + 1, 2);
    unsigned char code = 0;
    const bool is_escape = text[at] == '%' && digits.size() == 2 &&
                           std::from_chars(digits.begin(), digits.end(), code, 16).ptr == digits.end();
    decoded += is_escape ? static_cast<char>(code) : text[at];
    if (is_escape) at += 2;
  }
  return decoded;
}

}  // namespace tidewright::platform
