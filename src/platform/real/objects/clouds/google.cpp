#include "platform/real/objects/clouds/google.hpp"

#include <fmt/format.h>
#include <openssl/pem.h>

#include <nlohmann/json.hpp>

#include "platform/real/openssl.hpp"

namespace tidewright::platform {
namespace {

using nlohmann::json;
using Token = Result<Lease<std::string>>;

// gcloud does not say how long its token lasts, and may have had it for a while.
constexpr std::chrono::seconds gcloud_token_lifetime{360};

std::string paying_project() {
  return first_variable({"CLOUDSDK_BILLING_QUOTA_PROJECT", "GOOGLE_CLOUD_QUOTA_PROJECT"});
}

bool asks_for_a_project(const HttpResponse& response) {
  return response.error_code() == "UserProjectMissing";
}

// An emulator is sent no token.
bool is_emulated() { return !first_variable({"STORAGE_EMULATOR_HOST"}).empty(); }

std::string endpoint() {
  std::string url = first_variable({"STORAGE_EMULATOR_HOST", "CLOUDSDK_API_ENDPOINT_OVERRIDES_STORAGE"});
  if (url.empty()) return "https://storage.googleapis.com";
  if (url.find("://") == url.npos) url = (is_emulated() ? "http://" : "https://") + url;
  return url.substr(0, url.find('/', url.find("://") + 3));
}

// Empty if there is none.
Result<std::string> read_credentials() {
  if (const std::string named = first_variable({"GOOGLE_APPLICATION_CREDENTIALS"}); !named.empty())
    return secret_in_file("GOOGLE_APPLICATION_CREDENTIALS", named);
  std::string path = first_variable({"CLOUDSDK_CONFIG"});
  if (path.empty()) path = first_variable({"HOME"}) + "/.config/gcloud";
  path += "/application_default_credentials.json";
  return settings_in_file(path, !first_variable({"CLOUDSDK_CONFIG"}).empty());
}

std::string base64url(const std::string& bytes) {
  std::string text(bytes.size() / 3 * 4 + 5, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  std::erase(text, '=');
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  return text;
}

// A JSON Web Token, by which a service account asks for a right.
Result<std::string> assertion_of(const json& account, const std::string& audience, const std::string& scope) {
  const std::time_t now = std::time(nullptr);
  const json header{{"alg", "RS256"}, {"typ", "JWT"}, {"kid", text_in(account, "private_key_id")}};
  const json claims{{"iss", text_in(account, "client_email")},
                    {"scope", "https://www.googleapis.com/auth/devstorage." + scope},
                    {"aud", audience},
                    {"iat", now},
                    {"exp", now + 3600}};
  const std::string text = base64url(header.dump()) + "." + base64url(claims.dump());
  const std::string pem = text_in(account, "private_key");
  const Owned<BIO, BIO_free> source(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  std::string no_password;
  const Owned<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(source.get(), nullptr, nullptr, no_password.data()));
  const Owned<EVP_MD_CTX, EVP_MD_CTX_free> signer(EVP_MD_CTX_new());
  std::string signature(2 * KiB, '\0');
  std::size_t size = signature.size();
  if (!key || EVP_DigestSignInit(signer.get(), nullptr, EVP_sha256(), nullptr, key.get()) != 1 ||
      EVP_DigestSign(signer.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                     reinterpret_cast<const unsigned char*>(text.data()), text.size()) != 1)
    return unavailable("the private_key of this machine's Google credentials is damaged; fetch them again");
  return text + "." + base64url(signature.substr(0, size));
}

Token ask_for_token(const std::string& source, Http& http, const HttpRequest& request) {
  const Result<std::string> text = secret_from_server(source, http, request);
  TW_TRY(text);
  const json answer = json::parse(*text, nullptr, false);
  Lease<std::string> token{text_in(answer, "access_token")};
  if (token.secret.empty()) return unavailable(source + " gave no access_token");
  if (const json seconds = answer.value("expires_in", json()); seconds.is_number_integer())
    token.lifetime = std::chrono::seconds(seconds.get<int>());
  return token;
}

Token from_instance(Http& http) {
  const std::string host = first_variable({"GCE_METADATA_HOST"});
  if (host.empty()) return {};
  return ask_for_token(
      "the instance's metadata service", http,
      {.url = fmt::format("http://{}/computeMetadata/v1/instance/service-accounts/default/token", host),
       .headers = {"Metadata-Flavor: Google"},
       .avoids_proxies = true});
}

Token from_file(Http& http, const std::string& text, const std::string& scope) {
  const json file = json::parse(text, nullptr, false);
  const std::string type = text_in(file, "type");
  if (type.empty())
    return unavailable("this machine's Google credentials are not JSON with a type; fetch them again");
  HttpRequest request{text_in(file, "token_uri")};
  if (request.url.empty()) request.url = "https://oauth2.googleapis.com/token";
  if (type == "authorized_user") {
    request.form = {{"grant_type", "refresh_token"}};
    for (const char* name : {"client_id", "client_secret", "refresh_token"})
      request.form[name] = text_in(file, name);
  } else if (type == "service_account") {
    const Result<std::string> assertion = assertion_of(file, request.url, scope);
    TW_TRY(assertion);
    request.form = {{"grant_type", "urn:ietf:params:oauth:grant-type:jwt-bearer"}, {"assertion", *assertion}};
  } else {  // federated identities, and accounts that act for others
    const Result<std::string> printed =
        secret_from_command("`gcloud auth application-default print-access-token`",
                            {"gcloud", "auth", "application-default", "print-access-token"});
    TW_TRY(printed);
    return Lease<std::string>{printed->substr(0, printed->find('\n')), gcloud_token_lifetime};
  }
  return ask_for_token("Google's token service", http, request);
}

}  // namespace

Result<std::string> Google::token() {
  if (const auto now = std::chrono::steady_clock::now();
      !credentials_ || now - read_at_ > settings_lifetime) {
    const Result<std::string> text = read_credentials();
    TW_TRY(text);
    if (std::exchange(credentials_, *text) != *text) token_ = {};
    read_at_ = now;
  }
  return token_.get(
      [&] { return credentials_->empty() ? from_instance(http_) : from_file(http_, *credentials_, scope_); });
}

Result<HttpRequest> Google::request(const std::string& bucket, const std::string& key) {
  TW_TRY(check_bucket_name(bucket));
  HttpRequest request{.url = fmt::format("{}/{}/{}", endpoint(), bucket, percent_encoded(key, "/")),
                      .browses = false};
  if (is_emulated() || is_true(first_variable({"GS_NO_SIGN_REQUEST"}))) return request;
  const std::lock_guard lock(mutex_);
  const Result<std::string> bearer = token();
  if (!bearer)
    return unavailable(bearer.error().message + ". If the bucket is public, set GS_NO_SIGN_REQUEST=true");
  if (bearer->empty()) return request;
  request.headers = {"Authorization: Bearer " + *bearer};
  if (charging_.contains(bucket)) request.headers.push_back("x-goog-user-project: " + paying_project());
  return request;
}

bool Google::learn(const std::string& bucket, const HttpRequest& request, const HttpResponse& response) {
  if (request.headers.empty()) return false;
  const std::lock_guard lock(mutex_);
  const bool can_pay = asks_for_a_project(response) && !paying_project().empty();
  if (can_pay) charging_.insert(bucket);
  if (response.status == 401) token_.doubt();
  return can_pay || response.status == 401;
}

std::string Google::advice(const HttpRequest& request, const HttpResponse& response) const {
  if (request.headers.empty())
    return "this machine has no Google credentials, or is told to use none; run `gcloud auth "
           "application-default login`";
  if (asks_for_a_project(response))
    return "the bucket's readers pay; name your project in CLOUDSDK_BILLING_QUOTA_PROJECT";
  return "check this machine's Google credentials";
}

}  // namespace tidewright::platform
