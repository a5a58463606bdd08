// TRIAL ONLY: switches that a job's name sets, read when a job starts.
#pragma once
#include <sstream>
#include <map>
#include <mutex>
#include <string>
namespace tidewright {
inline std::mutex tune_mutex;
inline std::map<std::string, double, std::less<>> tunes;
inline void load_tunes(const std::string& name) {
  const std::lock_guard lock(tune_mutex);
  tunes.clear();
  std::istringstream file(name);
  std::string key;
  for (double value; file >> key >> value;) tunes[key] = value;
}
inline double tune(std::string_view key, double otherwise) {
  const std::lock_guard lock(tune_mutex);
  const auto found = tunes.find(key);
  return found == tunes.end() ? otherwise : found->second;
}
}
