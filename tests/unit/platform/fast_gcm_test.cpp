// The faster AES-GCM, held against OpenSSL's own.
#include "platform/real/network/fast_gcm.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <numeric>
#include <optional>

#include "platform/real/openssl.hpp"

namespace tidewright::platform {
namespace {

using Text = std::vector<unsigned char>;
constexpr int tag_bytes = 16;

Text counting(std::size_t size, unsigned char first) {
  Text text(size);
  std::iota(text.begin(), text.end(), first);
  return text;
}

// One direction of a connection, used as TLS 1.3 uses it.
struct Direction {
  Direction(const char* query, bool encrypts) : cipher(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", query)) {
    EXPECT_TRUE(
        EVP_CipherInit_ex(context.get(), cipher.get(), nullptr, counting(16, 1).data(), nullptr, encrypts));
  }
  std::string provider() const { return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get())); }

  // A record is its text, and then its tag.
  std::optional<Text> pass(Text record, const Text& iv, const Text& header) const {
    EVP_CIPHER_CTX* it = context.get();
    const bool encrypts = EVP_CIPHER_CTX_is_encrypting(it) == 1;
    const int size = int(record.size()) - tag_bytes;
    unsigned char* tag = record.data() + size;
    int written = 0;
    const bool passed =
        EVP_CipherInit_ex(it, nullptr, nullptr, nullptr, iv.empty() ? nullptr : iv.data(), -1) > 0 &&
        (encrypts || EVP_CIPHER_CTX_ctrl(it, EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag) > 0) &&
        EVP_CipherUpdate(it, nullptr, &written, header.data(), int(header.size())) > 0 &&
        EVP_CipherUpdate(it, record.data(), &written, record.data(), size) > 0 &&
        EVP_CipherFinal_ex(it, tag, &written) > 0 &&
        (!encrypts || EVP_CIPHER_CTX_ctrl(it, EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag) > 0);
    if (!encrypts) std::fill_n(tag, tag_bytes, 0);
    return passed ? std::optional(record) : std::nullopt;
  }

  Owned<EVP_CIPHER, EVP_CIPHER_free> cipher;
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context{EVP_CIPHER_CTX_new()};
};

struct FastGcm : testing::Test {
  void SetUp() override {
    if (prefer_fast_gcm() == nullptr) GTEST_SKIP() << "this processor has no vector AES";
  }
  const Direction sealer{prefer_fast_gcm(), true}, opener{prefer_fast_gcm(), false}, usual{nullptr, true};
  const Text header = counting(5, 23);
};

TEST_F(FastGcm, IsFoundOnlyByItsQuery) {
  EXPECT_EQ(sealer.provider(), "ipsec-mb");
  EXPECT_EQ(usual.provider(), "default");
}

TEST_F(FastGcm, GivesOpenSslsBytesForRecordsOfEverySize) {
  for (std::size_t size = 1; size <= 16385; ++size) {
    Text plain = counting(size, size);
    plain.resize(size + tag_bytes);
    const Text iv = counting(12, size), expected = usual.pass(plain, iv, header).value();
    ASSERT_TRUE(sealer.pass(plain, iv, header) == expected) << size;
    ASSERT_TRUE(opener.pass(expected, iv, header) == plain) << size;
  }
}

TEST_F(FastGcm, NoticesAnyChangedBit) {
  Text iv = counting(12, 0), head = header, sealed = sealer.pass(Text(900), iv, head).value();
  for (Text* part : {&iv, &head, &sealed}) {
    for (std::size_t bit = 0; bit < 8 * part->size(); ++bit) {
      (*part)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(opener.pass(sealed, iv, head));
      (*part)[bit / 8] ^= 1 << bit % 8;
    }
  }
  EXPECT_TRUE(opener.pass(sealed, iv, head));
}

TEST_F(FastGcm, NeedsAnIvForEachRecord) {
  ASSERT_TRUE(sealer.pass(Text(40), counting(12, 0), header));
  EXPECT_FALSE(sealer.pass(Text(40), {}, header));
}

}  // namespace
}  // namespace tidewright::platform
