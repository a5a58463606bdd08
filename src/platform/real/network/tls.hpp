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
  // If sessions keep their buffers, each costs 33 KiB more, and the heap is not asked for each frame.
  explicit TlsContext(Credentials credentials, bool keeps_buffers = false);
  TlsContext(const TlsContext&) = delete;

 private:
  friend class TlsSession;
  static const Credentials& credentials_of(SSL* ssl);

  Credentials credentials_;
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

// One side of a connection. Unless it keeps them, it holds buffers only while a record is incomplete.
class TlsSession {
 public:
  enum class Side { dialler, acceptor };

  TlsSession(const TlsContext& context, Side side);
  TlsSession(const TlsSession&) = delete;

  // Bytes from the peer. They must stay in place until open() has left some of `plain` unfilled.
  void supply(ByteView input);
  // Advances the handshake, and decrypts what it can into `plain`. Returns how much, or nothing
  // if the session has failed.
  std::optional<std::size_t> open(std::span<std::byte> plain);
  // Appends what open() has to say to the peer. It must go before whatever is sealed later.
  void take_output(Bytes& to);
  // Only once established. Appends the records.
  bool seal(ByteView plain, Bytes& to);

  // The peer's first message was made with the key. It may still be a replay.
  bool peer_showed_key() const;
  bool established() const { return established_; }
  bool peer_may_only_read() const { return reader_; }

 private:
  friend class TlsContext;
  static const BIO_METHOD* memory_method();

  Owned<SSL, SSL_free> ssl_;
  ByteView input_;
  Bytes own_output_;
  Bytes* output_ = &own_output_;
  bool established_ = false, reader_ = false;
};

}  // namespace tidewright::platform
