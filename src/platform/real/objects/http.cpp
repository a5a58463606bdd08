#include "platform/real/objects/http.hpp"

#include <arpa/inet.h>
#include <curl/curl.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cstring>

#include "platform/real/objects/netrc.hpp"

namespace tidewright::platform {
namespace {

constexpr long connect_seconds_max = 5;
constexpr long buffer_bytes = 256 * KiB;  // the default of 16 KiB costs a third of the speed
constexpr std::size_t headers_max = 256, error_bytes_max = 256 * KiB;
constexpr int redirects_max = 12;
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
  TW_FIND(easy_getinfo);
  TW_FIND(easy_strerror);
  TW_FIND(easy_cleanup);
  TW_FIND(multi_init);
  TW_FIND(multi_setopt);
  TW_FIND(multi_add_handle);
  TW_FIND(multi_remove_handle);
  TW_FIND(multi_perform);
  TW_FIND(multi_poll);
  TW_FIND(multi_info_read);
  TW_FIND(multi_cleanup);
  TW_FIND(share_init);
  TW_FIND(share_setopt);
  TW_FIND(share_cleanup);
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
    if (path != nullptr && *path != 0 && ::access(path, F_OK) == 0) return path;
  }
  return nullptr;
}

// Clouds hand out a machine's credentials at these addresses: those of its own link, and a few more.
bool is_of_a_metadata_service(in_addr address) {
  const std::uint32_t number = ntohl(address.s_addr);
  return number >> 16 == 0xa9fe || number == 0x646464c8 || number == 0xa83f8110;
}

bool is_of_a_metadata_service(const in6_addr& address) {
  const std::uint32_t first = ntohl(address.s6_addr32[0]);
  return IN6_IS_ADDR_V4MAPPED(&address)
             ? is_of_a_metadata_service(in_addr{address.s6_addr32[3]})
             : IN6_IS_ADDR_LINKLOCAL(&address) || first == 0xfd000ec2 || first == 0xfd2000ce;
}

std::string without_brackets(const std::string& host) {
  return boost::trim_copy_if(host, boost::is_any_of("[]"));
}

// By the host as it is written, since a proxy may look it up.
bool is_of_a_metadata_service(const Url& url) {
  std::string host =
      boost::trim_right_copy_if(percent_decoded(without_brackets(url.host)), boost::is_any_of("."));
  host = host.substr(0, host.find('%'));  // an interface
  if (in_addr address{}; ::inet_aton(host.c_str(), &address) != 0) return is_of_a_metadata_service(address);
  if (in6_addr address{}; ::inet_pton(AF_INET6, host.c_str(), &address) == 1)
    return is_of_a_metadata_service(address);
  return host == "metadata" || host == "metadata.google.internal" || host == "instance-data";
}

curl_socket_t open_ordinary_socket(void* is_barred, curlsocktype /*purpose*/, curl_sockaddr* to) {
  const void* address = &to->addr;
  if ((to->family == AF_INET &&
       is_of_a_metadata_service(static_cast<const sockaddr_in*>(address)->sin_addr)) ||
      (to->family == AF_INET6 &&
       is_of_a_metadata_service(static_cast<const sockaddr_in6*>(address)->sin6_addr))) {
    *static_cast<bool*>(is_barred) = true;
    return CURL_SOCKET_BAD;
  }
  return ::socket(to->family, to->socktype | SOCK_CLOEXEC, to->protocol);
}

constexpr const char* to_a_metadata_service = "it leads to an address of a cloud's metadata service";

bool is_amazons_s3(const Url& url) {
  const std::string host = "." + url.host;
  return url.scheme == "https" && (host.ends_with(".amazonaws.com") || host.ends_with(".amazonaws.com.cn")) &&
         (host.find(".s3.") != host.npos || host.find(".s3-") != host.npos) &&
         host.find(".elb.") == host.npos;
}

// Empty if a request for `named` may go on from one URL to the next.
std::string objection_to(const HttpRequest& request, const Url& named, const Url& from, const Url& to) {
  if (!request.browses)
    return !to.has_login && (to.has_origin_of(named) || (is_amazons_s3(named) && is_amazons_s3(to)))
               ? ""
               : "it would take the keys to another server";
  if (to.scheme != "http" && to.scheme != "https") return "it leads to no web server";
  if (to.scheme == "http" && from.scheme == "https" && !to.has_origin_of(named))
    return "it leads from https:// to http://";
  return to.host != named.host && is_of_a_metadata_service(to) ? to_a_metadata_service : "";
}

struct Transfer {
  CURL* handle;
  const BodySink& sink;
  Transfer*& first;  // to be answered, of those that ask the same
  HttpResponse response;
  bool ended_by_sink = false, is_barred = false;
};

std::size_t on_header(char* text, std::size_t /*one*/, std::size_t size, void* context) {
  Transfer& transfer = *static_cast<Transfer*>(context);
  if (transfer.first == nullptr) transfer.first = &transfer;
  if (transfer.first != &transfer) return CURL_WRITEFUNC_ERROR;
  HttpResponse& response = transfer.response;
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
  transfer.response.body_bytes += size;
  transfer.ended_by_sink = transfer.response.status >= 300
                               ? transfer.response.error_body.append(bytes, size).size() > error_bytes_max
                               : !transfer.sink(transfer.response, std::as_bytes(std::span(bytes, size)));
  return transfer.ended_by_sink ? CURL_WRITEFUNC_ERROR : size;
}

// The handle is new, or was reset. Returns the list of headers, which must outlive the transfer.
curl_slist* configure(const HttpRequest& request, bool is_named, Transfer& transfer, CURLSH* cookies) {
  const auto set = [&](CURLoption option, auto value) {
    return curl().easy_setopt(transfer.handle, option, value);
  };
  set(CURLOPT_URL, request.url.c_str());
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_DEFAULT_PROTOCOL, "https");
  if (!is_named) {
    set(CURLOPT_OPENSOCKETFUNCTION, open_ordinary_socket);
    set(CURLOPT_OPENSOCKETDATA, &transfer.is_barred);
  }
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
  if (request.avoids_proxies) set(CURLOPT_PROXY, "");
  if (!request.url.starts_with("http:")) {
    set(CURLOPT_CAINFO, ca_file_for(request));
    if (const char* folder = variable("SSL_CERT_DIR")) set(CURLOPT_CAPATH, folder);
  }
  if (request.browses) {
    TW_CHECK(request.headers.empty() && !request.signing);
    const Url url(request.url);
    if (const auto login = url.has_login ? std::nullopt : login_for(without_brackets(url.host), is_named)) {
      set(CURLOPT_USERNAME, login->user.c_str());
      set(CURLOPT_PASSWORD, login->password.c_str());
    }
    set(CURLOPT_COOKIEFILE, "");  // turns cookies on
  }
  set(CURLOPT_SHARE, request.browses ? cookies : nullptr);

  std::string body;
  for (const auto& [name, value] : request.form)
    if (!value.empty()) body += fmt::format("{}{}={}", body.empty() ? "" : "&", name, percent_encoded(value));
  if (request.put || !body.empty()) set(CURLOPT_COPYPOSTFIELDS, body.c_str());
  if (request.put) set(CURLOPT_CUSTOMREQUEST, "PUT");
  if (!request.method.empty()) {
    set(CURLOPT_CUSTOMREQUEST, request.method.c_str());
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set(CURLOPT_POSTFIELDS, request.body.empty() ? "" : reinterpret_cast<const char*>(request.body.data()));
    set(CURLOPT_UPLOAD_BUFFERSIZE, buffer_bytes);
  }

  curl_slist* headers = nullptr;
  const auto add = [&](const std::string& header) {
    headers = curl().slist_append(headers, header.substr(0, header.find_first_of("\r\n")).c_str());
  };
  for (const std::string& header : request.headers) add(header);
  if (request.signing) {
    const auto& [service, region, keys] = *request.signing;
    // A library that cannot sign would send the secret as a password.
    if (set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:{}", region, service).c_str()) == CURLE_OK) {
      set(CURLOPT_USERNAME, keys.id.c_str());
      set(CURLOPT_PASSWORD, keys.secret.c_str());
    }
    if (body.empty())
      add(fmt::format("x-amz-content-sha256: {}",
                      request.body.empty() ? empty_body_sha256 : "UNSIGNED-PAYLOAD"));
    if (!keys.session_token.empty()) add("x-amz-security-token: " + keys.session_token);
  }
  set(CURLOPT_HTTPHEADER, headers);
  return headers;
}

}  // namespace

struct Http::Jar {
  CURLSH* share = curl().share_init();
  std::array<std::mutex, CURL_LOCK_DATA_LAST> mutexes;

  Jar() {
    const curl_lock_function lock = [](CURL*, curl_lock_data kind, curl_lock_access, void* jar) {
      static_cast<Jar*>(jar)->mutexes.at(kind).lock();
    };
    const curl_unlock_function unlock = [](CURL*, curl_lock_data kind, void* jar) {
      static_cast<Jar*>(jar)->mutexes.at(kind).unlock();
    };
    curl().share_setopt(share, CURLSHOPT_SHARE, CURL_LOCK_DATA_COOKIE);
    curl().share_setopt(share, CURLSHOPT_LOCKFUNC, lock);
    curl().share_setopt(share, CURLSHOPT_UNLOCKFUNC, unlock);
    curl().share_setopt(share, CURLSHOPT_USERDATA, this);
  }
  Jar(const Jar&) = delete;
  ~Jar() { curl().share_cleanup(share); }
};

// One request on its way.
class Http::Exchange {
 public:
  Exchange(Http& http, const HttpRequest& request, bool is_named, const BodySink& sink, Transfer*& first)
      : http_(http), handle_(http.take_handle()), transfer_{handle_.easy, sink, first} {
    TW_CHECK(handle_.easy != nullptr && handle_.multi != nullptr);
    headers_ = configure(request, is_named, transfer_, http.jar_->share);
    curl().easy_setopt(handle_.easy, CURLOPT_ERRORBUFFER, reason_.data());
    curl().multi_add_handle(handle_.multi, handle_.easy);
  }
  Exchange(const Exchange&) = delete;

  // A handle that has lost its connection is not kept, so the next request tries one that has worked.
  ~Exchange() {
    curl().multi_remove_handle(handle_.multi, handle_.easy);
    curl().easy_setopt(handle_.easy, CURLOPT_COOKIEFILE, nullptr);  // or libcurl 7.88's reset leaks the name
    curl().easy_reset(handle_.easy);
    curl().slist_free_all(headers_);
    if (code_ != CURLE_OK && !transfer_.ended_by_sink) {
      close(handle_);
      return;
    }
    const std::lock_guard lock(http_.mutex_);
    http_.idle_.push_back(handle_);
  }

  static void close(Handle handle) {
    curl().easy_cleanup(handle.easy);
    curl().multi_cleanup(handle.multi);
  }

  bool is_answered() const { return transfer_.first == &transfer_; }

  // Does what can be done, and then waits at most that long for more. True once it has ended.
  bool advance(std::chrono::milliseconds wait) {
    int running = 0, left = 0;
    if (!code_ && curl().multi_perform(handle_.multi, &running) != CURLM_OK) code_ = CURLE_OUT_OF_MEMORY;
    if (!code_ && running == 0) {
      const CURLMsg* const message = curl().multi_info_read(handle_.multi, &left);
      code_ = message != nullptr ? message->data.result : CURLE_FAILED_INIT;
    }
    if (!code_) curl().multi_poll(handle_.multi, nullptr, 0, static_cast<int>(wait.count()), nullptr);
    return code_.has_value();
  }

  HttpResponse finish() {
    while (!advance(std::chrono::seconds(1))) continue;
    HttpResponse& response = transfer_.response;
    const auto text_of = [&](CURLINFO what) -> std::string {
      const char* text = nullptr;
      curl().easy_getinfo(handle_.easy, what, &text);
      return text != nullptr ? text : "";
    };
    const auto number_of = [&](CURLINFO what) {
      curl_off_t number = 0;
      curl().easy_getinfo(handle_.easy, what, &number);
      return number;
    };
    curl().easy_getinfo(handle_.easy, CURLINFO_RESPONSE_CODE, &response.status);
    response.final_url = text_of(CURLINFO_EFFECTIVE_URL);
    response.next_url = text_of(CURLINFO_REDIRECT_URL);
    if (code_ != CURLE_OK && !transfer_.ended_by_sink)
      response.broken = reason_[0] != 0 ? reason_.data() : curl().easy_strerror(*code_);
    if (code_ != CURLE_OK && transfer_.is_barred)
      response.broken = fmt::format("a redirect is not followed, as {}", to_a_metadata_service);
    response.retry_after = std::chrono::seconds(number_of(CURLINFO_RETRY_AFTER));
    // libcurl's time before the transfer may be taken after the request has gone, if this thread is kept
    // waiting.
    const curl_off_t connected =
        std::max(number_of(CURLINFO_CONNECT_TIME_T), number_of(CURLINFO_APPCONNECT_TIME_T));
    response.took = std::chrono::microseconds(number_of(CURLINFO_TOTAL_TIME_T) - connected);
    response.wait = std::chrono::microseconds(number_of(CURLINFO_STARTTRANSFER_TIME_T) - connected);
    response.timed_out = code_ == CURLE_OPERATION_TIMEDOUT;
    return std::move(response);
  }

 private:
  Http& http_;
  const Handle handle_;
  Transfer transfer_;
  curl_slist* headers_;
  std::array<char, CURL_ERROR_SIZE> reason_{};
  std::optional<CURLcode> code_;
};

Http::~Http() {
  if (process_ != ::getpid()) return;
  for (const Handle handle : idle_) Exchange::close(handle);
  delete jar_;
}

Http::Handle Http::take_handle() {
  constexpr long connections_max = 5;  // a redirect leads to another host
  std::unique_lock lock(mutex_);
  if (const int process = ::getpid(); std::exchange(process_, process) != process) {
    idle_.clear();  // their connections are the parent's, and so are the old jar's locks
    jar_ = new Jar;
  }
  if (!idle_.empty()) {
    const Handle handle = idle_.back();
    idle_.pop_back();
    return handle;
  }
  lock.unlock();
  const Handle handle{curl().easy_init(), curl().multi_init()};
  curl().multi_setopt(handle.multi, CURLMOPT_MAXCONNECTS, connections_max);
  return handle;
}

Result<HttpResponse> Http::perform(const HttpRequest& request, const BodySink& sink) {
  Result<HttpResponse> response = ask(request, true, sink);
  // Each hop is a request of its own, since libcurl 7.88 takes one host's password along to the next.
  for (int hop = 0; hop < redirects_max && response && response->status / 100 == 3; ++hop) {
    if (!request.browses && !(request.is_for_s3 && response->status == 307)) break;
    HttpRequest next = request;
    next.url = encoded_url(response->next_url.substr(0, response->next_url.find('#')));
    const Url named(request.url), to(next.url);
    response->not_followed = objection_to(request, named, Url(response->final_url), to);
    if (!response->not_followed.empty()) break;
    response = ask(next, to.host == named.host, sink);
  }
  return response;
}

Result<HttpResponse> Http::ask(const HttpRequest& request, bool is_named, const BodySink& sink) {
  if (!curl().usable)
    return unavailable("libcurl cannot be loaded; install " TIDEWRIGHT_CURL_SONAME ", or use the bundle");
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::milliseconds turn{5};
  Transfer* first = nullptr;
  Exchange one(*this, request, is_named, sink, first);
  if (!request.may_repeat) return one.finish();
  do {
    for (const Clock::time_point late = Clock::now() + request.late_after; Clock::now() < late;)
      if (one.advance(std::chrono::ceil<std::chrono::milliseconds>(std::max(late - Clock::now(), {}))) ||
          first)
        return one.finish();
    if (one.advance({}) || first) return one.finish();
  } while (!request.may_repeat());

  Exchange again(*this, request, is_named, sink, first);
  while (!first && !one.advance(turn) && !first && !again.advance(turn)) continue;
  return again.is_answered() ? again.finish() : one.finish();
}

std::string HttpResponse::error_code() const {
  const std::string code = xml_element(error_body, "Code");
  return code.size() <= 40 && std::ranges::all_of(code, boost::is_alpha(std::locale::classic())) ? code : "";
}

std::string HttpResponse::summary() const {
  return boost::trim_copy(fmt::format("HTTP {} {}", status, error_code())) +
         (not_followed.empty() ? "" : ", which is not followed, as " + not_followed);
}

std::string xml_element(std::string_view document, std::string_view name) {
  const std::size_t tag = document.find(fmt::format("<{}>", name));
  if (tag == document.npos) return "";
  document.remove_prefix(tag + name.size() + 2);
  return boost::trim_copy(std::string(document.substr(0, document.find('<'))));
}

}  // namespace tidewright::platform
