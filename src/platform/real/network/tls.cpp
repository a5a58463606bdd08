#include "platform/real/network/tls.hpp"

#include <openssl/err.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/result.hpp"
#include "platform/real/network/fast_gcm.hpp"

namespace tidewright::platform {
namespace {

constexpr std::string_view full_key_name = "tidewright", readers_key_name = "tidewright reader";

SSL_SESSION* session_with_key(SSL* ssl, const Credentials& credentials) {
  constexpr std::array<unsigned char, 2> aes_128_gcm_sha256{0x13, 0x01};
  const Credentials::Key key = credentials.key_bytes().value();
  SSL_SESSION* session = SSL_SESSION_new();
  TW_CHECK(session && SSL_SESSION_set1_master_key(session, key.data(), key.size()) &&
           SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, aes_128_gcm_sha256.data())) &&
           SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION));
  return session;
}

}  // namespace

const Credentials& TlsContext::credentials_of(SSL* ssl) {
  return static_cast<const TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))->credentials_;
}

TlsContext::TlsContext(Credentials credentials, bool keeps_buffers)
    : credentials_(std::move(credentials)),
      context_(SSL_CTX_new_ex(nullptr, prefer_fast_gcm(), TLS_method())) {
  SSL_CTX* context = context_.get();
  TW_CHECK(credentials_.key_bytes() && context);
  TW_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
           SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
           SSL_CTX_set1_groups_list(context, "X25519"));
  SSL_CTX_set_app_data(context, this);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  if (!keeps_buffers) SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_psk_use_session_callback(context, [](SSL* ssl, const EVP_MD*, const unsigned char** name,
                                                   std::size_t* size, SSL_SESSION** session) {
    const Credentials& own = credentials_of(ssl);
    const std::string_view key_name = own.read_only ? readers_key_name : full_key_name;
    *name = reinterpret_cast<const unsigned char*>(key_name.data());
    *size = key_name.size();
    *session = session_with_key(ssl, own);
    return 1;
  });
  SSL_CTX_set_psk_find_session_callback(
      context, [](SSL* ssl, const unsigned char* name, std::size_t size, SSL_SESSION** session) {
        const std::string_view key_name(reinterpret_cast<const char*>(name), size);
        *session = nullptr;
        if (key_name == full_key_name) *session = session_with_key(ssl, credentials_of(ssl));
        if (key_name == readers_key_name) {
          // For good, whatever other names it offers.
          static_cast<TlsSession*>(SSL_get_app_data(ssl))->reader_ = true;
          *session = session_with_key(ssl, credentials_of(ssl).for_readers());
        }
        return 1;
      });
}

// OpenSSL's socket BIO would make a system call for each record written, and two for each one read.
const BIO_METHOD* TlsSession::memory_method() {
  static const Owned<BIO_METHOD, BIO_meth_free> method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "memory");
    BIO_meth_set_write(made, [](BIO* bio, const char* from, int size) {
      append(*static_cast<TlsSession*>(BIO_get_data(bio))->output_, std::as_bytes(std::span(from, size)));
      return size;
    });
    BIO_meth_set_read(made, [](BIO* bio, char* to, int size) {
      ByteView& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const std::size_t taken = std::min<std::size_t>(size, input.size());
      std::memcpy(to, input.data(), taken);
      input = input.subspan(taken);
      return int(taken);
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) { return long(command == BIO_CTRL_FLUSH); });
    return Owned<BIO_METHOD, BIO_meth_free>(made);
  }();
  return method.get();
}

TlsSession::TlsSession(const TlsContext& context, Side side) : ssl_(SSL_new(context.context_.get())) {
  BIO* bio = BIO_new(memory_method());
  TW_CHECK(ssl_ && bio);
  SSL_set_app_data(ssl_.get(), this);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == Side::acceptor) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  // No certificate is trusted, so a server that offers one in place of the key is refused.
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
}

void TlsSession::supply(ByteView input) {
  ERR_clear_error();
  input_ = input;
}

std::optional<std::size_t> TlsSession::open(std::span<std::byte> plain) {
  const auto only_hungry = [&](int result) {
    return SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ;
  };
  if (!established_) {
    const int result = SSL_do_handshake(ssl_.get());
    if (result != 1) return only_hungry(result) ? std::optional<std::size_t>(0) : std::nullopt;
    if (!peer_showed_key()) return std::nullopt;
    established_ = true;
  }
  const long usual_mode = SSL_CTX_get_mode(SSL_get_SSL_CTX(ssl_.get()));
  std::size_t size = 0;
  while (size < plain.size() && (!input_.empty() || SSL_pending(ssl_.get()) > 0)) {
    // Its buffer is given up after the last record, if at all, and not after each.
    SSL_clear_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
    if (input_.size() <= 2 * tls_record_bytes) SSL_set_mode(ssl_.get(), usual_mode);
    const int result = SSL_read(ssl_.get(), plain.data() + size, int(plain.size() - size));
    if (result > 0) {
      size += result;
    } else if (!only_hungry(result)) {
      return std::nullopt;
    }
  }
  return size;
}

void TlsSession::take_output(Bytes& to) { append(to, std::exchange(own_output_, {})); }

bool TlsSession::seal(ByteView plain, Bytes& to) {
  output_ = &to;
  const bool is_sealed = SSL_write(ssl_.get(), plain.data(), int(plain.size())) > 0;
  output_ = &own_output_;
  return is_sealed;
}

bool TlsSession::peer_showed_key() const { return SSL_session_reused(ssl_.get()) == 1; }

}  // namespace tidewright::platform
