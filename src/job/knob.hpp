#pragma once
#include <map>
#include <string>
#include <sstream>
#include <cstdlib>
namespace tidewright {
inline std::map<std::string, double, std::less<>> knobs;
inline void set_knobs(const std::string& name) {
  knobs.clear();
  std::istringstream in(name);
  std::string key; double value;
  in >> key;
  while (in >> key >> value) knobs[key] = value;
}
inline double knob(std::string_view key, double otherwise) {
  const auto found = knobs.find(key);
  return found == knobs.end() ? otherwise : found->second;
}
}
