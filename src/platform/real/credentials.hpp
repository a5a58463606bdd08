// The secrets of one cluster. docs/security.md says what they protect.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tidewright::platform {

struct Credentials {
  using Key = std::array<unsigned char, 32>;

  std::string key;          // a Key in hex: the TLS pre-shared key of nodes and clients
  std::string certificate;  // PEM, self-signed: etcd shows it, and demands it
  std::string private_key;  // PEM
  bool read_only = false;   // then `key` is the readers' key, and there is nothing for etcd
  std::string url_key;      // since a `move`: the first key_for_urls(), in hex

  static Key derive(const Key& key, std::string_view purpose);
  static Credentials draw(const std::vector<std::string>& etcd_hosts);

  // For a member of etcd to show to the others, wherever it now is. It goes with `private_key`.
  std::string certificate_for(const std::string& host) const;
  // What may only read. Its key is derived from ours, and does not reveal it.
  Credentials for_readers() const;
  // Tells this cluster's data from another's, and does not reveal the key.
  std::uint64_t cluster_id() const;
  Key key_for_urls() const;  // see objects/sealed_urls.hpp
  std::optional<Key> key_bytes() const;
  bool certificate_fits_private_key() const;
};

}  // namespace tidewright::platform
