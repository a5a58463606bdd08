#include "platform/real/etcd/entries.hpp"

#include <openssl/evp.h>

#include "base/seal.hpp"

namespace tidewright::platform {
namespace {

using Json = EtcdGateway::Json;

template <class Container>
std::optional<Container> from_base64(const Json& field) {
  if (field.is_null()) return Container();
  if (!field.is_string()) return std::nullopt;
  const auto& text = field.get_ref<const std::string&>();
  if (text.size() % 4 != 0) return std::nullopt;
  Container bytes(text.size() / 4 * 3, {});
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()), int(text.size()));
  const int padding = int(text.ends_with('=')) + int(text.ends_with("=="));
  if (size < padding) return std::nullopt;
  bytes.resize(size - padding);
  return bytes;
}

std::uint64_t checksum_of(const std::string& key, ByteView value) {
  return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size()));
}

}  // namespace

Bytes EtcdEntry::seal(const std::string& key, Bytes value) {
  const std::uint64_t checksum = checksum_of(key, value);
  append(value, bytes_of(checksum));
  return value;
}

std::optional<ByteView> EtcdEntry::value() const {
  if (stored.size() < sizeof(std::uint64_t)) return std::nullopt;
  const ByteView content = ByteView(stored).first(stored.size() - sizeof(std::uint64_t));
  if (checksum_of(key, content) == load<std::uint64_t>(stored.data() + content.size())) return content;
  return unsealed(stored);
}

std::string to_base64(ByteView bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), int(bytes.size()));
  return text;
}

std::string to_base64(const std::string& text) { return to_base64(std::as_bytes(std::span(text))); }

// To etcd, one zero byte is both the least key and "no end".
Json etcd_range_of(const std::string& prefix) {
  const std::string zero(1, '\0');
  std::string end = prefix;
  while (end.ends_with('\xff')) end.pop_back();
  if (!end.empty()) ++end.back();
  return {{"key", to_base64(prefix.empty() ? zero : prefix)},
          {"range_end", to_base64(end.empty() ? zero : end)}};
}

Json etcd_expectation(const std::string& key, std::uint64_t revision) {
  return {{"key", to_base64(key)}, {"target", "MOD"}, {"mod_revision", std::to_string(revision)}};
}

std::vector<EtcdEntry> etcd_entries_in(Json& reply) {
  std::vector<EtcdEntry> entries;
  for (Json& pair : reply["kvs"]) {
    EtcdEntry& entry = entries.emplace_back();
    if (!pair.is_object()) continue;
    entry = {from_base64<std::string>(pair["key"]).value_or(""),
             from_base64<Bytes>(pair["value"]).value_or(Bytes()), EtcdGateway::number(pair, "mod_revision")};
  }
  return entries;
}

}  // namespace tidewright::platform
