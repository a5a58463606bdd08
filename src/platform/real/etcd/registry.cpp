// The Registry, kept in etcd.
#include <map>
#include <random>
#include <set>

#include "platform/real/etcd/entries.hpp"
#include "platform/real/etcd/relief.hpp"
#include "platform/real/services.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;
using Json = EtcdGateway::Json;
using Outcome = EtcdGateway::Outcome;

constexpr Duration answer_within = 4s;
constexpr Duration also_ask_next_after = 500ms;
constexpr Duration first_pause = 50ms;
constexpr int entries_per_page = 500;

// The members, and which of them answered last.
struct Members {
  Members(EventLoop& loop, const ClusterFile& cluster)
      : clock(make_clock(loop)), gateway(loop, cluster.credentials) {
    for (const auto& member : cluster.etcd) addresses.push_back(member.client);
    favourite = std::random_device()() % addresses.size();
  }

  void relieve() {
    if (!std::exchange(relieving, true)) relieve_etcd(gateway, addresses, [this] { relieving = false; });
  }

  std::unique_ptr<Clock> clock;
  EtcdGateway gateway;
  std::vector<std::string> addresses;
  std::size_t favourite;
  bool relieving = false;
};

struct Answer {
  Json body;
  std::size_t member = 0;
};

// Asks one member after another, without waiting long for any, and takes the first answer.
// A change goes to a second member only if it surely took no effect at the first: carried out twice,
// it would miss its own expectation, and be reported as having changed nothing.
class Call : public std::enable_shared_from_this<Call> {
 public:
  enum class Effect { reads, changes };

  Call(const std::shared_ptr<Members>& members, const char* path, const Json& body, Effect effect,
       const std::set<std::size_t>& left_out, std::function<void(Result<Answer>)> done)
      : members_(members),
        path_(path),
        body_(std::make_shared<std::string>(body.dump())),
        effect_(effect),
        done_(std::move(done)),
        deadline_(members->clock->now() + answer_within),
        alarm_(members->clock->alarm([this] { ask_next(); })) {
    for (std::size_t i = 0; i < members->addresses.size(); ++i) {
      const std::size_t member = (members->favourite + i) % members->addresses.size();
      if (!left_out.contains(member)) order_.push_back(member);
    }
  }

  void ask_next() {
    const auto self = weak_from_this().lock();
    pausing_ = nullptr;
    const auto members = members_.lock();
    if (!members || asked_ == order_.size() || sent_to_) return;
    const std::size_t member = order_[asked_++];
    ++waiting_;
    const auto may_send = [this, member] {
      if (!done_ || sent_to_) return false;
      if (effect_ == Effect::changes) sent_to_ = member;
      return true;
    };
    members->gateway.call(
        members->addresses[member], {path_, body_, deadline_ - members->clock->now(), true, may_send},
        [self, member](EtcdGateway::Reply reply) { self->on_reply(member, std::move(reply)); });
    alarm_->set(also_ask_next_after);
  }

 private:
  void on_reply(std::size_t member, EtcdGateway::Reply reply) {
    --waiting_;
    if (!done_) return;
    Members& members = *members_.lock();
    if (reply.outcome == Outcome::answered) {
      members.favourite = member;
      return finish(Answer{std::move(reply.body), member});
    }
    if (says_etcd_is_full(reply.problem)) {
      members.relieve();
      return finish(unavailable("etcd is full, and room is being made; if this lasts, delete a job"));
    }
    if (reply.outcome == Outcome::rejected)
      return finish(failure("etcd refused a request: " + reply.problem));
    if (members.favourite == member) members.favourite = (member + 1) % members.addresses.size();
    if (reply.outcome != Outcome::unreachable || !reached_)
      problem_ = members.addresses[member] + ": " + reply.problem;
    reached_ |= reply.outcome != Outcome::unreachable;
    if (sent_to_ == member) {
      if (reply.outcome != Outcome::declined) return give_up();
      sent_to_.reset();
    }
    if (sent_to_) return;
    if (asked_ < order_.size() && members.clock->now() < deadline_) return ask_next();
    // Members that are up but have no leader are probably electing one.
    if (reached_ && members.clock->now() + pause_ < deadline_) {
      asked_ = 0;
      pausing_ = shared_from_this();
      alarm_->set(std::exchange(pause_, 2 * pause_));
    } else if (waiting_ == 0) {
      give_up();
    }
  }

  void give_up() {
    finish(unavailable((reached_ ? "etcd has no quorum (" : "cannot reach the cluster's etcd (") + problem_ +
                       ")"));
  }

  void finish(Result<Answer> result) {
    alarm_->cancel();
    pausing_ = nullptr;
    std::exchange(done_, nullptr)(std::move(result));
  }

  std::weak_ptr<Members> members_;
  std::string path_;
  std::shared_ptr<const std::string> body_;
  Effect effect_;
  std::function<void(Result<Answer>)> done_;
  Instant deadline_;
  std::vector<std::size_t> order_;
  std::size_t asked_ = 0, waiting_ = 0;
  std::optional<std::size_t> sent_to_;  // the member that may have carried out the change
  bool reached_ = false;
  std::string problem_;
  Duration pause_ = first_pause;
  std::unique_ptr<Alarm> alarm_;
  std::shared_ptr<Call> pausing_;  // keeps the call alive while no request does
};

Registry::Revision revision_of(Json& reply) {
  return Registry::Revision(EtcdGateway::number(reply["header"], "revision"));
}

// Reads a range, page by page. A seal shows an entry that is damaged, but not one that is missing. So a
// second member is asked too, and more while an entry is damaged in all that were.
class Reading : public std::enable_shared_from_this<Reading> {
 public:
  using Entries = std::vector<Registry::Entry>;

  Reading(const std::shared_ptr<Members>& members, std::string prefix,
          std::function<void(Result<Entries>)> done)
      : members_(members),
        member_count_(members->addresses.size()),
        prefix_(std::move(prefix)),
        done_(std::move(done)) {}

  void read_page(const std::string& from = "") {
    Json request = etcd_range_of(prefix_);
    if (!from.empty()) request["key"] = to_base64(from);
    if (revision_ != 0) request["revision"] = std::to_string(revision_);
    request["limit"] = entries_per_page;
    std::make_shared<Call>(members_.lock(), "/v3/kv/range", request, Call::Effect::reads, heard_,
                           [self = shared_from_this(), from](Result<Answer> answer) {
                             answer ? self->take_page(*answer, from) : self->give_up(answer.error());
                           })
        ->ask_next();
  }

 private:
  using Found = std::map<std::string, Registry::Entry>;

  void take_page(Answer& answer, const std::string& from) {
    if (revision_ == 0) revision_ = revision_of(answer.body);
    answering_.insert(answer.member);
    std::string last = from;
    for (const EtcdEntry& entry : etcd_entries_in(answer.body)) {
      const auto value = entry.value();
      if (!entry.key.starts_with(prefix_)) {
        suspect_ = true;
        continue;
      }
      newest_[entry.key] = {entry.key, value ? Bytes(value->begin(), value->end()) : Bytes(),
                            Registry::Revision(entry.revision), !value};
      last = entry.key;
    }
    if (answer.body["more"] == true) return read_page(std::max(last, from) + '\0');
    merge();
    if (heard_.size() < member_count_ && (has_damage() || (rounds_ == 1 && wants_second_opinion())))
      return read_page();
    finish();
  }

  void merge() {
    // A damaged entry that another member lacks is one whose key is damaged.
    std::erase_if(found_,
                  [&](const auto& each) { return each.second.damaged && !newest_.contains(each.first); });
    for (auto& [key, entry] : newest_) {
      const auto known = found_.find(key);
      const auto worth = [](const Registry::Entry& each) { return std::pair(each.revision, !each.damaged); };
      if (known == found_.end() ? rounds_ == 0 || !entry.damaged : worth(entry) > worth(known->second))
        found_[key] = std::move(entry);
    }
    newest_.clear();
    heard_.merge(answering_);
    ++rounds_;
  }

  bool has_damage() const {
    return std::ranges::any_of(found_, [](const auto& each) { return each.second.damaged; });
  }

  // Not for one key that was found, nor for those that are polled: they are soon written again.
  bool wants_second_opinion() const {
    return suspect_ ||
           !(found_.contains(prefix_) || prefix_.starts_with("lead/") || prefix_.starts_with("join/"));
  }

  void give_up(const Error& error) {
    if (rounds_ == 0) return done_(tl::unexpected(error));
    if ((suspect_ || has_damage()) && 2 * heard_.size() <= member_count_)
      return done_(unavailable("a member of etcd holds a damaged entry, and too few others answer"));
    finish();
  }

  void finish() {
    Entries entries;
    entries.reserve(found_.size());
    for (auto& [key, entry] : found_) entries.push_back(std::move(entry));
    done_(std::move(entries));
  }

  std::weak_ptr<Members> members_;
  std::size_t member_count_;
  std::string prefix_;
  std::function<void(Result<Entries>)> done_;
  Registry::Revision revision_ = 0;  // of the first page, and so of all
  std::size_t rounds_ = 0;
  Found found_, newest_;                     // in the rounds so far, and in this one
  std::set<std::size_t> heard_, answering_;  // likewise
  bool suspect_ = false;                     // a key came that was not asked for
};

class EtcdRegistry final : public Registry {
 public:
  EtcdRegistry(EventLoop& loop, const ClusterFile& cluster)
      : members_(std::make_shared<Members>(loop, cluster)) {}

  void get(const std::string& prefix, std::function<void(Result<std::vector<Entry>>)> done) override {
    std::make_shared<Reading>(members_, prefix, std::move(done))->read_page();
  }

  void commit(Transaction transaction, std::function<void(Result<Revision>)> done) override {
    Json compare = Json::array(), success = Json::array();
    for (const auto& [key, revision] : transaction.expect) compare.push_back(etcd_expectation(key, revision));
    for (const std::string& prefix : transaction.erase_prefixes) {
      success.push_back({{"request_delete_range", etcd_range_of(prefix)}});
    }
    for (auto& [key, value] : transaction.put) {
      const Bytes stored = EtcdEntry::seal(key, std::move(value));
      success.push_back({{"request_put", {{"key", to_base64(key)}, {"value", to_base64(stored)}}}});
    }
    const Json request{{"compare", std::move(compare)}, {"success", std::move(success)}};
    std::make_shared<Call>(members_, "/v3/kv/txn", request, Call::Effect::changes, std::set<std::size_t>(),
                           [done = std::move(done)](Result<Answer> answer) {
                             if (!answer) return done(tl::unexpected(answer.error()));
                             done(answer->body["succeeded"] == true ? revision_of(answer->body) : 0);
                           })
        ->ask_next();
  }

  // A member that completes a linearizable read has a vote, and has caught up.
  void call_roll(const std::function<void(std::vector<std::string>)>& done) override {
    const auto read = std::make_shared<const std::string>(etcd_range_of("roll").dump());
    const auto lacking = std::make_shared<std::vector<std::string>>(members_->addresses);
    const auto left = std::make_shared<std::size_t>(lacking->size());
    for (const std::string& address : members_->addresses) {
      members_->gateway.call(address, {"/v3/kv/range", read, answer_within},
                             [=](const EtcdGateway::Reply& reply) {
                               if (reply.outcome == Outcome::answered) std::erase(*lacking, address);
                               if (--*left == 0) done(std::move(*lacking));
                             });
    }
  }

 private:
  std::shared_ptr<Members> members_;
};

}  // namespace

std::unique_ptr<Registry> make_registry(EventLoop& loop, const ClusterFile& cluster) {
  return std::make_unique<EtcdRegistry>(loop, cluster);
}

}  // namespace tidewright::platform
