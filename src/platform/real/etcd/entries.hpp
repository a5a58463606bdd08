// Entries as etcd's gateway writes them. Its database has no checksums, so each value carries one of ours,
// which covers the key too.
#pragma once

#include "base/bytes.hpp"
#include "platform/real/etcd/gateway.hpp"

namespace tidewright::platform {

struct EtcdEntry {
  std::string key;
  Bytes stored;
  std::uint64_t revision = 0;

  static Bytes seal(const std::string& key, Bytes value);
  // If the seal holds. That of 0.4.0 covers the value alone.
  std::optional<ByteView> value() const;
};

std::string to_base64(ByteView bytes);
std::string to_base64(const std::string& text);

// A request for the keys that begin with `prefix`.
EtcdGateway::Json etcd_range_of(const std::string& prefix);
EtcdGateway::Json etcd_expectation(const std::string& key, std::uint64_t revision);
// Those in the answer to a range request. One that makes no sense has no seal.
std::vector<EtcdEntry> etcd_entries_in(EtcdGateway::Json& reply);

}  // namespace tidewright::platform
