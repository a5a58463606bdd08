#include "platform/real/objects/sealed_urls.hpp"

#include <openssl/evp.h>

#include <algorithm>

#include "platform/real/openssl.hpp"
#include "platform/url.hpp"

namespace tidewright::platform {
namespace {

using Key = Credentials::Key;

// Between these two, in Base64: an HMAC of the parameters, and then they in AES-CTR, counted from that.
constexpr std::string_view opening = "sealed=";
constexpr char closing = '.';
constexpr std::size_t tag_bytes = 16;

unsigned char* octets_of(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string tag_of(const std::string& plain, const Key& key) {
  const Key hash = Credentials::derive(Credentials::derive(key, "tag"), plain);
  return {hash.begin(), hash.begin() + tag_bytes};
}

// It is its own inverse.
std::string ciphered(std::string text, std::string tag, const Key& key) {
  const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher(EVP_CIPHER_CTX_new());
  const Key its_key = Credentials::derive(key, "cipher");
  int size = static_cast<int>(text.size());
  TW_CHECK(EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_ctr(), nullptr, its_key.data(), octets_of(tag)) == 1);
  TW_CHECK(EVP_EncryptUpdate(cipher.get(), octets_of(text), &size, octets_of(text), size) == 1);
  return text;
}

std::string to_base64(std::string bytes) {
  std::string text(bytes.size() / 3 * 4 + 5, 0);
  text.resize(EVP_EncodeBlock(octets_of(text), octets_of(bytes), static_cast<int>(bytes.size())));
  return text;
}

std::string from_base64(std::string text) {
  std::string bytes(text.size(), 0);
  const int padded = EVP_DecodeBlock(octets_of(bytes), octets_of(text), static_cast<int>(text.size()));
  bytes.resize(std::max<std::ptrdiff_t>(padded - std::ranges::count(text, '='), 0));
  return bytes;
}

// What this key did not seal stays as it is, as do the URLs that earlier versions stored.
std::string unsealed_url(const std::string& url, const Key& key) {
  const std::size_t start = start_of_parameters(url), end = url.find(closing, start);
  if (end == url.npos || url.compare(start, opening.size(), opening) != 0) return url;
  const std::string bytes = from_base64(url.substr(start + opening.size(), end - start - opening.size()));
  if (bytes.size() < tag_bytes) return url;
  const std::string tag = bytes.substr(0, tag_bytes), plain = ciphered(bytes.substr(tag_bytes), tag, key);
  return tag == tag_of(plain, key) ? url.substr(0, start) + plain + url.substr(end + 1) : url;
}

class Unsealing final : public Objects {
 public:
  Unsealing(std::unique_ptr<Objects> store, const Key& key) : store_(std::move(store)), key_(key) {}

  Result<std::optional<Object>> stat(const std::string& path) override {
    Result<std::optional<Object>> found = store_->stat(as_one_word(unsealed_url(path, key_)));
    if (found && *found) (*found)->path = path;
    return found;
  }
  Result<std::vector<Object>> list(const std::string& prefix) override { return store_->list(prefix); }
  Result<Globbed> glob(const std::string& pattern) override {
    return store_->glob(unsealed_url(pattern, key_));
  }
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    Object plain = object;
    plain.path = as_one_word(unsealed_url(object.path, key_));
    return store_->read(plain, offset, to);
  }
  Result<Object> as_it_is_here(const Object& object) override { return store_->as_it_is_here(object); }
  std::uint64_t identity_of(const std::string& path) override { return store_->identity_of(path); }

 private:
  const std::unique_ptr<Objects> store_;
  const Key key_;
};

}  // namespace

std::string sealed_url(const std::string& url, const Credentials& credentials) {
  const std::size_t start = start_of_parameters(url);
  if (start == url.npos) return url;
  const Key key = credentials.key_for_urls();
  const std::string plain = url.substr(start), tag = tag_of(plain, key);
  return url.substr(0, start).append(opening) + to_base64(tag + ciphered(plain, tag, key)) + closing;
}

std::unique_ptr<Objects> unsealing(std::unique_ptr<Objects> store, const Credentials& credentials) {
  return std::make_unique<Unsealing>(std::move(store), credentials.key_for_urls());
}

}  // namespace tidewright::platform
