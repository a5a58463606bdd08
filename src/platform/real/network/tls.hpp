// TLS 1.3 between holders of the cluster's key, from memory to memory. Each side proves that it has
// the pre-shared key, X25519 gives forward secrecy, and AES-128-GCM seals the records.
// A dialler may instead show the readers' key, under another name.
#pragma once

#include <openssl/ssl.h>

#include <optional>

#include "base/bytes.hpp"
#include "platform/real/credentials.hpp"
#include "platform/real/openssl.hpp"

namespace tidewright::platform {

constexpr std::size_t tls_record_bytes = 16 * KiB;

class TlsContext {
 public:
  explicit TlsContext(Credentials credentials);
  TlsContext(const TlsContext&) = delete;

 private:
  friend class TlsSession;
  static const Credentials& credentials_of(SSL* ssl);

  Credentials credentials_;
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

// One side of a connection. It holds buffers only while a record is incomplete.
class TlsSession {
 public:
  enum class Side { dialler, acceptor };

  // Whatever is to be sent is appended to `output`.
  TlsSession(const TlsContext& context, Side side, Bytes& output);
  TlsSession(const TlsSession&) = delete;

  // Bytes from the peer. They must stay in place until open() has returned 0.
  void supply(ByteView input) { input_ = input; }
  // Advances the handshake, and decrypts what it can into `plain`. Returns how much, or nothing
  // if the session has failed.
  std::optional<std::size_t> open(std::span<std::byte> plain);
  // Only once established.
  bool seal(ByteView plain);

  // The peer's first message was made with the key. It may still be a replay.
  bool peer_showed_key() const;
  bool established() const { return established_; }
  bool peer_may_only_read() const { return reader_; }

 private:
  friend class TlsContext;
  static const BIO_METHOD* memory_method();

  Owned<SSL, SSL_free> ssl_;
  ByteView input_;
  Bytes& output_;
  bool established_ = false, reader_ = false;
};

}  // namespace tidewright::platform
