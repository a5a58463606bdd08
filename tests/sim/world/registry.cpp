#include "sim/world/registry.hpp"

namespace tidewright::sim {

std::vector<RegistryService::Entry> RegistryService::peek(const std::string& prefix) const {
  std::vector<Entry> found;
  for (auto at = entries_.lower_bound(prefix); at != entries_.end() && at->first.starts_with(prefix); ++at) {
    found.push_back(at->second);
  }
  return found;
}

std::vector<RegistryService::Entry> RegistryService::get(const std::string& prefix) {
  std::vector<Entry> found = peek(prefix);
  ++load_.gets;
  for (const Entry& entry : found) load_.bytes_read += entry.key.size() + entry.value.size();
  return found;
}

Result<RegistryService::Revision> RegistryService::commit(const Transaction& transaction) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : transaction.put) bytes += key.size() + value.size();
  ++load_.commits;
  load_.bytes_written += bytes;
  TW_CHECK(bytes <= Registry::transaction_bytes_max);
  TW_CHECK(std::max(transaction.expect.size(), transaction.put.size() + transaction.erase_prefixes.size()) <=
           Registry::transaction_operations_max);

  for (const auto& [key, expected] : transaction.expect) {
    const auto found = entries_.find(key);
    if ((found == entries_.end() ? 0 : found->second.revision) != expected) return 0;
  }
  ++revision_;
  for (const std::string& prefix : transaction.erase_prefixes) {
    // etcd refuses a transaction that both writes and erases a key.
    for (const auto& [key, value] : transaction.put) TW_CHECK(!key.starts_with(prefix));
    std::erase_if(entries_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
  }
  for (const auto& [key, value] : transaction.put) entries_[key] = {key, value, revision_};
  if (on_commit) on_commit(transaction);
  return revision_;
}

Registry::Registry(Scheduler& scheduler, EventLoop& loop, RegistryService& service, std::size_t machine,
                   const RegistryConditions& conditions, Dice dice)
    : scheduler_(scheduler),
      loop_(loop),
      service_(service),
      machine_(machine),
      conditions_(conditions),
      dice_(dice) {}

// The request is an event of the world, so it takes effect even if its sender has died meanwhile.
template <class T>
void Registry::call(std::function<Result<T>()> act, std::function<void(Result<T>)> done) {
  if (loop_.stopped()) return;
  const Duration latency = dice_.between(conditions_.latency / 2, conditions_.latency);
  const auto give_up = [this, done](Duration after) {
    loop_.after(after, [done] { done(unavailable("the registry does not answer")); });
  };
  if (!service_.serves(machine_)) return give_up(dice_.chance(0.7) ? conditions_.timeout : latency);
  if (dice_.chance(conditions_.error_chance)) {
    if (dice_.chance(0.6)) {
      scheduler_.after(dice_.any_scale(1ms, 3 * conditions_.timeout), [act] { std::ignore = act(); });
    }
    return give_up(dice_.any_scale(1ms, conditions_.timeout));
  }

  const auto result = std::make_shared<Result<T>>(unavailable("the registry does not answer"));
  scheduler_.after(latency / 2, [this, act, result] {
    if (service_.serves(machine_)) *result = act();
  });
  loop_.after(latency, [this, result, done, give_up] {
    if (!service_.serves(machine_)) return give_up(conditions_.timeout);
    done(std::move(*result));
  });
}

void Registry::get(const std::string& prefix, std::function<void(Result<std::vector<Entry>>)> done) {
  call<std::vector<Entry>>(
      [this, prefix]() -> Result<std::vector<Entry>> {
        if (service_.fails_to_read && service_.fails_to_read(machine_, prefix))
          return unavailable("no answer in time");
        return service_.get(prefix);
      },
      std::move(done));
}

void Registry::commit(Transaction transaction, std::function<void(Result<Revision>)> done) {
  if (service_.never_arrives && service_.never_arrives(machine_, transaction))
    return loop_.after(conditions_.timeout, [done] { done(unavailable("the registry does not answer")); });
  if (const auto delay = service_.hold_back ? service_.hold_back(transaction) : std::nullopt) {
    scheduler_.after(*delay, [this, transaction] { std::ignore = service_.commit(transaction); });
    return loop_.after({}, [done] { done(unavailable("the registry does not answer")); });
  }
  call<Revision>([this, transaction = std::move(transaction)] { return service_.commit(transaction); },
                 std::move(done));
}

}  // namespace tidewright::sim
