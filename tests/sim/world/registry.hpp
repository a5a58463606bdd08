// The registry, as one linearizable map that forgets only if a test says so. Its members and their votes are
// not simulated: a lost quorum is an outage, and a minority is a machine that cannot reach it.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "platform/registry.hpp"
#include "sim/world/conditions.hpp"
#include "sim/world/event_loop.hpp"

namespace tidewright::sim {

class RegistryService {
 public:
  using Entry = platform::Registry::Entry;
  using Revision = platform::Registry::Revision;
  using Transaction = platform::Registry::Transaction;
  struct Load {
    std::uint64_t gets = 0, commits = 0, bytes_read = 0, bytes_written = 0;
  };

  std::vector<Entry> peek(const std::string& prefix) const;  // for onlookers: it adds no load
  std::vector<Entry> get(const std::string& prefix);
  Result<Revision> commit(const Transaction& transaction);
  // An empty one stands for a new founding.
  struct Backup {
    std::map<std::string, Entry> entries;
    Revision revision = 0;
  };
  Backup backup() const { return {entries_, revision_}; }
  void go_back_to(Backup backup) {
    std::tie(entries_, revision_) = std::tie(backup.entries, backup.revision);
  }
  bool serves(std::size_t machine) const { return !down && !cut_off.contains(machine); }
  const Load& load() const { return load_; }

  bool down = false, roll_calls_hang = false;
  std::multiset<std::size_t> cut_off;  // machines
  // A commit for which this gives a delay fails at once, and takes effect after that delay.
  std::function<std::optional<Duration>(const Transaction&)> hold_back;
  std::function<bool(std::size_t machine, const std::string& prefix)> fails_to_read;
  std::function<bool(std::size_t machine, const Transaction&)> never_arrives;
  std::function<void(const Transaction&)> on_commit;  // just after it took effect

 private:
  std::map<std::string, Entry> entries_;
  Revision revision_ = 0;
  Load load_;
};

// One process's calls to it.
class Registry : public platform::Registry {
 public:
  Registry(Scheduler& scheduler, EventLoop& loop, RegistryService& service, std::size_t machine,
           const RegistryConditions& conditions, Dice dice);

  void get(const std::string& prefix, std::function<void(Result<std::vector<Entry>>)> done) override;
  void commit(Transaction transaction, std::function<void(Result<Revision>)> done) override;
  void call_roll(const std::function<void(std::vector<std::string>)>& done) override {
    if (!service_.roll_calls_hang) done({});
  }

 private:
  template <class T>
  void call(std::function<Result<T>()> act, std::function<void(Result<T>)> done);

  Scheduler& scheduler_;
  EventLoop& loop_;
  RegistryService& service_;
  const std::size_t machine_;
  const RegistryConditions& conditions_;
  Dice dice_;
};

}  // namespace tidewright::sim
