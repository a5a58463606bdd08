#include "platform/real/credentials.hpp"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <set>

#include "base/result.hpp"
#include "platform/real/openssl.hpp"

namespace tidewright::platform {
namespace {

using Certificate = Owned<X509, X509_free>;
using PrivateKey = Owned<EVP_PKEY, EVP_PKEY_free>;
using Stream = Owned<BIO, BIO_free>;

std::string written_by(auto write) {
  const Stream stream(BIO_new(BIO_s_mem()));
  TW_CHECK(write(stream.get()) == 1);
  char* text = nullptr;
  const long size = BIO_get_mem_data(stream.get(), &text);
  return {text, std::size_t(size)};
}

Stream stream_of(const std::string& text) { return Stream(BIO_new_mem_buf(text.data(), int(text.size()))); }

void extend(X509* certificate, int kind, const std::string& value) {
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()));
  TW_CHECK(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
}

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::set<std::string> names{"DNS:localhost"};
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip(a2i_IPADDRESS(host.c_str()));
    names.insert((ip ? "IP:" : "DNS:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

void add_to(X509_NAME* name, const char* field, const char* value) {
  X509_NAME_add_entry_by_txt(name, field, MBSTRING_ASC, reinterpret_cast<const unsigned char*>(value), -1, -1,
                             0);
}

// In PEM. One that is no authority has the key of the authority that signs it.
std::string certificate_of(EVP_PKEY* key, const std::vector<std::string>& hosts, bool is_authority) {
  Certificate certificate(X509_new());
  X509* made = certificate.get();
  X509_set_version(made, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(made), is_authority ? 1 : 2);
  // Valid at all times: a machine whose clock jumps must not be shut out.
  ASN1_TIME_set_string_X509(X509_getm_notBefore(made), "19500101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(made), "99991231235959Z");
  add_to(X509_get_subject_name(made), "O", "Tidewright");
  X509_set_issuer_name(made, X509_get_subject_name(made));
  if (!is_authority) add_to(X509_get_subject_name(made), "OU", "member");
  X509_set_pubkey(made, key);
  if (is_authority) {
    extend(made, NID_basic_constraints, "critical,CA:TRUE");
    extend(made, NID_key_usage, "critical,digitalSignature,keyCertSign");
  }
  extend(made, NID_ext_key_usage, "serverAuth,clientAuth");
  extend(made, NID_subject_alt_name, alternative_names(hosts));
  TW_CHECK(X509_sign(made, key, EVP_sha256()) > 0);
  return written_by([&](BIO* to) { return PEM_write_bio_X509(to, made); });
}

int no_password(char*, int, int, void*) { return -1; }

std::optional<Credentials::Key> key_in(const std::string& hex) {
  Credentials::Key bytes;
  std::size_t size = 0;
  const bool parsed = OPENSSL_hexstr2buf_ex(bytes.data(), bytes.size(), &size, hex.c_str(), '\0') == 1;
  ERR_clear_error();
  if (!parsed || size != bytes.size()) return std::nullopt;
  return bytes;
}

}  // namespace

Credentials::Key Credentials::derive(const Key& key, std::string_view purpose) {
  Credentials::Key derived;
  TW_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const unsigned char*>(purpose.data()),
                purpose.size(), derived.data(), nullptr) != nullptr);
  return derived;
}

Credentials Credentials::draw(const std::vector<std::string>& etcd_hosts) {
  Key shared;
  TW_CHECK(RAND_priv_bytes(shared.data(), shared.size()) == 1);
  const PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  TW_CHECK(key != nullptr);
  return {.key = fmt::format("{:02x}", fmt::join(shared, "")),
          .certificate = certificate_of(key.get(), etcd_hosts, true),
          .private_key = written_by([&](BIO* to) {
            return PEM_write_bio_PrivateKey(to, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

std::string Credentials::certificate_for(const std::string& host) const {
  const PrivateKey secret(
      PEM_read_bio_PrivateKey(stream_of(private_key).get(), nullptr, no_password, nullptr));
  TW_CHECK(secret != nullptr);
  return certificate_of(secret.get(), {host}, false);
}

Credentials Credentials::for_readers() const {
  if (read_only) return *this;
  const Key derived = derive(key_bytes().value(), "tidewright reader");
  return {.key = fmt::format("{:02x}", fmt::join(derived, "")), .read_only = true};
}

std::uint64_t Credentials::cluster_id() const {
  const Key derived = derive(key_bytes().value(), "tidewright cluster");
  std::uint64_t id = 0;
  std::memcpy(&id, derived.data(), sizeof id);
  return id;
}

Credentials::Key Credentials::key_for_urls() const {
  return key_in(url_key).value_or(derive(key_bytes().value(), "tidewright urls"));
}

std::optional<Credentials::Key> Credentials::key_bytes() const { return key_in(key); }

bool Credentials::certificate_fits_private_key() const {
  const Certificate shown(PEM_read_bio_X509(stream_of(certificate).get(), nullptr, no_password, nullptr));
  const PrivateKey secret(
      PEM_read_bio_PrivateKey(stream_of(private_key).get(), nullptr, no_password, nullptr));
  const bool fits = shown && secret && X509_check_private_key(shown.get(), secret.get()) == 1;
  ERR_clear_error();
  return fits;
}

}  // namespace tidewright::platform
