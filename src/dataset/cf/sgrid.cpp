#include "dataset/cf/sgrid.hpp"

#include <algorithm>
#include <boost/algorithm/string.hpp>

namespace tidewright::dataset::cf {
namespace {

std::vector<std::string> words_of(const Array& topology, const std::string& attribute) {
  std::vector<std::string> words;
  boost::split(words, topology.text(attribute), boost::is_any_of(" \t\n,:()"));
  std::erase(words, "");
  return words;
}

std::vector<std::string> pair_in(const Array& topology, const std::string& attribute) {
  std::vector<std::string> words = words_of(topology, attribute);
  words.resize(words.size() < 2 ? 0 : 2);
  return words;
}

const Array* find_array(const Container& container, const Array& variable) {
  const auto is_topology = [](const Array& array) { return array.text("cf_role") == "grid_topology"; };
  if (const Array* named = container.find(variable.text("grid")); named && is_topology(*named)) return named;
  const std::vector<Array>& all = container.arrays();
  return std::ranges::count_if(all, is_topology) == 1 ? &*std::ranges::find_if(all, is_topology) : nullptr;
}

}  // namespace

std::optional<Topology> find_topology(const Container& container, const Array& variable) {
  const Array* array = find_array(container, variable);
  if (array == nullptr) return std::nullopt;
  Topology topology{.node_coordinates = pair_in(*array, "node_coordinates"),
                    .face_coordinates = pair_in(
                        *array, array->has("volume_dimensions") ? "volume_coordinates" : "face_coordinates")};
  const std::vector<std::string> nodes = pair_in(*array, "node_dimensions");
  for (int axis = 0; const std::string& node : nodes) topology.dimensions[node] = {axis++};
  for (const std::string kind : {"face", "edge1", "edge2", "volume", "face1", "face2", "face3"}) {
    // Each entry is "dimension: node dimension", and for centres "(padding: low)" or the like.
    const std::vector<std::string> words = words_of(*array, kind + "_dimensions");
    for (std::size_t at = 0; at + 1 < words.size();) {
      const bool is_padded = at + 3 < words.size() && words[at + 2] == "padding";
      const std::string padding = is_padded ? boost::to_lower_copy(words[at + 3]) : "";
      Topology::Along along{static_cast<int>(std::ranges::find(nodes, words[at + 1]) - nodes.begin())};
      if (padding == "low" || padding == "both") along.padding = 1;
      if (padding == "high" || padding == "none") along.padding = 0;
      if (std::cmp_less(along.axis, nodes.size()) && (is_padded ? along.padding.has_value() : kind != "face"))
        topology.dimensions.emplace(words[at], along);
      at += is_padded ? 4 : 2;
    }
  }
  const auto is_known = [&](const Dimension& dimension) {
    return topology.dimensions.contains(dimension.name);
  };
  return std::ranges::count_if(variable.dimensions, is_known) == 2 ? std::optional(topology) : std::nullopt;
}

}  // namespace tidewright::dataset::cf
