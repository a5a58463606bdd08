#include "deploy/local_settings.hpp"

#include <fmt/format.h>

#include "base/toml.hpp"
#include "deploy/ports.hpp"
#include "deploy/process.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t nodes_min = 2, nodes_max = 4096;

Result<LocalSettings> load(const fs::path& path) {
  const auto refusal = bad_input(path.string() + " is damaged; restore it, or use another --dir");
  try {
    const toml::table table = toml::parse_file(path.string());
    LocalSettings settings{{},
                           table["threads"].value_or<std::uint16_t>(0),
                           table["field_memory_bytes"].value<std::uint64_t>(),
                           table["particle_memory_bytes"].value<std::uint64_t>(),
                           table["cache_disk_bytes"].value<std::uint64_t>()};
    for (std::size_t i = 0; const auto port = table["ports"][i].value<std::uint16_t>(); ++i)
      settings.ports.push_back(*port);
    if (settings.threads == 0 || settings.ports.empty()) return refusal;
    return settings;
  } catch (const toml::parse_error&) {
    return refusal;
  }
}

std::string to_text(const LocalSettings& settings) {
  std::string text =
      fmt::format("ports = [{}]\nthreads = {}\n", fmt::join(settings.ports, ", "), settings.threads);
  if (settings.field_memory_bytes)
    text += fmt::format("field_memory_bytes = {}\n", *settings.field_memory_bytes);
  if (settings.particle_memory_bytes)
    text += fmt::format("particle_memory_bytes = {}\n", *settings.particle_memory_bytes);
  if (settings.cache_disk_bytes) text += fmt::format("cache_disk_bytes = {}\n", *settings.cache_disk_bytes);
  return text;
}

}  // namespace

Result<LocalSettings> LocalSettings::update(const fs::path& folder, const LocalOptions& options) {
  const fs::path path = folder / "settings.toml";
  auto settings = fs::exists(path) ? load(path) : LocalSettings();
  TW_TRY(settings);
  const std::string before = to_text(*settings);

  const std::size_t had = settings->ports.size(), nodes = options.nodes.value_or(had);
  if (had == 0 && !options.nodes) return bad_input(folder.string() + " holds no cluster yet; give --nodes");
  if (nodes < nodes_min || nodes > nodes_max) {
    return bad_input(
        fmt::format("--nodes must be from {} to {}: all data is kept on two nodes", nodes_min, nodes_max));
  }
  if (nodes < had) {
    return bad_input(
        fmt::format("{} holds {} nodes, each with data; --nodes can only grow", folder.string(), had));
  }
  const auto more = claim_ports(nodes - had, folder);
  TW_TRY(more);
  settings->ports.insert(settings->ports.end(), more->begin(), more->end());
  if (had == 0) settings->threads = std::max<std::size_t>(1, usable_cores() / nodes);
  settings->threads = options.threads.value_or(settings->threads);
  if (options.field_memory_bytes) settings->field_memory_bytes = options.field_memory_bytes;
  if (options.particle_memory_bytes) settings->particle_memory_bytes = options.particle_memory_bytes;
  if (options.cache_disk_bytes) settings->cache_disk_bytes = options.cache_disk_bytes;

  if (const std::string text = to_text(*settings); text != before)
    TW_TRY(platform::write_private(path, text));
  return settings;
}

}  // namespace tidewright::deploy
