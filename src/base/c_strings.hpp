// Words as exec and posix_spawn take them.
#pragma once

#include <string>
#include <vector>

namespace tidewright {

// Ends with a null pointer. The strings must outlive it.
inline std::vector<char*> c_strings(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& each : strings) pointers.push_back(const_cast<char*>(each.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace tidewright
