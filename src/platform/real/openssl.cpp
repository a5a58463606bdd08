#include "platform/real/openssl.hpp"

#include <openssl/ssl.h>

#include "base/result.hpp"

namespace tidewright::platform {

void start_openssl_lightly() {
  constexpr std::uint64_t omissions = OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_LOAD_CRYPTO_STRINGS |
                                      OPENSSL_INIT_NO_LOAD_SSL_STRINGS | OPENSSL_INIT_NO_ADD_ALL_CIPHERS |
                                      OPENSSL_INIT_NO_ATEXIT;
  TW_CHECK(OPENSSL_init_ssl(omissions, nullptr) == 1);
}

}  // namespace tidewright::platform
