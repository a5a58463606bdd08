#include "platform/real/cluster_file.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/toml.hpp"
#include "platform/real/address.hpp"
#include "platform/real/files.hpp"

namespace tidewright::platform {
namespace {

std::string checksum_of_pair(const Credentials& credentials) {
  const std::string pair = credentials.certificate + credentials.private_key;
  return fmt::format("{:016x}", XXH3_64bits(pair.data(), pair.size()));
}

Result<ClusterFile> from_table(const toml::table& table) {
  ClusterFile cluster;
  cluster.format = table["format"].value_or<std::int64_t>(0);
  if (const toml::array* contacts = table["contacts"].as_array()) {
    for (const toml::node& contact : *contacts) {
      cluster.contacts.emplace_back(contact.value_or(""));
      if (!Address::parse(cluster.contacts.back())) return bad_input("contacts are not all HOST:PORT");
    }
  }
  if (const auto key = table["credentials"]["reader_key"].value<std::string>()) {
    cluster.credentials = {.key = *key, .read_only = true};
    if (!cluster.credentials.key_bytes())
      return bad_input("credentials.reader_key is not 64 hexadecimal digits");
    if (cluster.contacts.empty()) return bad_input("it has no contacts");
    return cluster;
  }
  const toml::array* members = table["etcd"].as_array();
  if (!members || members->empty()) return bad_input("it has no [[etcd]]");
  for (const toml::node& entry : *members) {
    const toml::node_view member(entry);
    cluster.etcd.push_back({member["client"].value_or(""), member["peer"].value_or(""),
                            member["node"].value_or(""), member["warden"].value_or("")});
    if (!Address::parse(cluster.etcd.back().client)) return bad_input("etcd.client is not HOST:PORT");
    if (!Address::parse(cluster.etcd.back().peer)) return bad_input("etcd.peer is not HOST:PORT");
  }
  const auto secrets = table["credentials"];
  cluster.credentials = {secrets["key"].value_or(""), secrets["certificate"].value_or(""),
                         secrets["private_key"].value_or("")};
  if (!cluster.credentials.key_bytes()) return bad_input("credentials.key is not 64 hexadecimal digits");
  // Parsing the pair would be a quarter of a small read's work. It needs none if it is as it was drawn.
  const bool as_drawn = secrets["pair_checksum"] == checksum_of_pair(cluster.credentials);
  if (!as_drawn && !cluster.credentials.certificate_fits_private_key()) {
    return bad_input("credentials.certificate and credentials.private_key are not a pair");
  }
  if (const auto move = table["move"]) {
    const std::string id = move["cluster"].value_or("");
    cluster.first_id = std::strtoull(id.c_str(), nullptr, 16);
    cluster.generation = move["generation"].value_or(0);
    cluster.credentials.url_key = move["url_key"].value_or("");
    cluster.nodes = move["nodes"].value_or(0U);
    cluster.opening = std::strtoull(move["opening"].value_or(""), nullptr, 16);
    if (cluster.generation < 1 || id != fmt::format("{:016x}", cluster.first_id))
      return bad_input("its [move] is not as it was written");
  }
  return cluster;
}

Result<ClusterFile> parse(const std::string& text) {
  try {
    return from_table(toml::parse(text));
  } catch (const toml::parse_error& error) {
    return bad_input(fmt::format("line {} is not TOML", error.source().begin.line));
  }
}

std::string to_text(const ClusterFile& cluster) {
  const Credentials& secrets = cluster.credentials;
  std::string text =
      secrets.read_only
          ? "# A Tidewright cluster. This file lets its holder read every job's results, and no more.\n"
          : "# A Tidewright cluster. Keep this file private: it lets its reader run code on every node.\n";
  text += fmt::format("format = {}\n", cluster.format);
  if (!cluster.contacts.empty())
    text += fmt::format("\ncontacts = [\"{}\"]\n", fmt::join(cluster.contacts, "\", \""));
  for (const auto& member : cluster.etcd) {
    text += fmt::format("\n[[etcd]]\nclient = \"{}\"\npeer = \"{}\"\n", member.client, member.peer);
    if (!member.node.empty())
      text += fmt::format("node = \"{}\"\nwarden = \"{}\"\n", member.node, member.warden);
  }
  if (cluster.generation > 0) {
    text += fmt::format("\n[move]\ncluster = \"{:016x}\"\ngeneration = {}\nnodes = {}\n", cluster.first_id,
                        cluster.generation, cluster.nodes);
    if (cluster.opening != 0) text += fmt::format("opening = \"{:016x}\"\n", cluster.opening);
    if (!secrets.url_key.empty()) text += fmt::format("url_key = \"{}\"\n", secrets.url_key);
  }
  if (secrets.read_only) return text + fmt::format("\n[credentials]\nreader_key = \"{}\"\n", secrets.key);
  return text + fmt::format(
                    "\n[credentials]\nkey = \"{}\"\npair_checksum = \"{}\"\n"
                    "certificate = '''\n{}'''\nprivate_key = '''\n{}'''\n",
                    secrets.key, checksum_of_pair(secrets), secrets.certificate, secrets.private_key);
}

Result<ClusterFile> draw(std::vector<ClusterFile::EtcdMember> etcd, std::vector<std::string> contacts) {
  std::vector<std::string> hosts;
  for (const ClusterFile::EtcdMember& member : etcd) {
    const auto address = Address::parse(member.peer);
    TW_TRY(address);
    hosts.push_back(address->host);
  }
  return ClusterFile{std::move(etcd), std::move(contacts), Credentials::draw(hosts)};
}

}  // namespace

Result<ClusterFile> ClusterFile::load(const std::filesystem::path& path) {
  constexpr auto remedy = "give the file that `tidewright up` or `tidewright init` wrote";
  int reason = 0;
  const auto text = read_text(path, reason);
  if (!text && !is_bad_path(reason)) return tl::unexpected(text.error());
  if (!text) return bad_input(fmt::format("{}; {}", text.error().message, remedy));
  auto cluster = parse(*text);
  if (cluster) return stored::check_format(cluster->format, path.string()).map([&] { return *cluster; });
  return bad_input(
      fmt::format("{} is not a cluster file: {}; {}", path.string(), cluster.error().message, remedy));
}

Result<ClusterFile> ClusterFile::create(const std::filesystem::path& path, std::vector<EtcdMember> etcd,
                                        std::vector<std::string> contacts) {
  Result<ClusterFile> cluster = draw(std::move(etcd), std::move(contacts));
  if (cluster) TW_TRY(cluster->write(path));
  return cluster;
}

Result<ClusterFile> ClusterFile::moved(std::vector<EtcdMember> members, std::uint32_t node_count) const {
  Result<ClusterFile> next = draw(std::move(members), {});
  TW_TRY(next);
  for (const EtcdMember& member : next->etcd) next->contacts.push_back(member.node);
  if (next->etcd.front().node.empty()) next->contacts = contacts;  // `up` keeps its nodes' addresses
  next->generation = generation + 1;
  next->first_id = id();
  next->credentials.url_key = fmt::format("{:02x}", fmt::join(credentials.key_for_urls(), ""));
  next->nodes = node_count;
  next->opening = opening;
  return next;
}

Result<> ClusterFile::write(const std::filesystem::path& path) const {
  return write_private(path, to_text(*this));
}

Result<> ClusterFile::write_for_readers(const std::filesystem::path& path) const {
  ClusterFile shared{.contacts = contacts, .credentials = credentials.for_readers(), .format = format};
  for (const EtcdMember& member : etcd) {
    if (!member.node.empty() && std::ranges::count(shared.contacts, member.node) == 0)
      shared.contacts.push_back(member.node);
  }
  return shared.write(path);
}

}  // namespace tidewright::platform
