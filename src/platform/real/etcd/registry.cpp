// The Registry, kept in etcd. Its database has no checksums, so each value carries one of ours.
#include <openssl/evp.h>

#include <random>

#include "base/seal.hpp"
#include "platform/real/etcd/gateway.hpp"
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

std::string to_base64(ByteView bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), int(bytes.size()));
  return text;
}

std::string to_base64(const std::string& text) { return to_base64(std::as_bytes(std::span(text))); }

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

// The keys that begin with `prefix`. To etcd, one zero byte is both the least key and "no end".
Json range_of(const std::string& prefix) {
  const std::string zero(1, '\0');
  std::string end = prefix;
  while (end.ends_with('\xff')) end.pop_back();
  if (!end.empty()) ++end.back();
  return {{"key", to_base64(prefix.empty() ? zero : prefix)},
          {"range_end", to_base64(end.empty() ? zero : end)}};
}

// The members, and which of them answered last.
struct Members {
  Members(EventLoop& loop, const ClusterFile& cluster)
      : clock(make_clock(loop)), gateway(loop, cluster.credentials) {
    for (const auto& member : cluster.etcd) addresses.push_back(member.client);
    favourite = std::random_device()() % addresses.size();
  }

  std::unique_ptr<Clock> clock;
  EtcdGateway gateway;
  std::vector<std::string> addresses;
  std::size_t favourite;
};

// Asks one member after another, without waiting long for any, and takes the first answer.
// A change goes to a second member only if it surely took no effect at the first: carried out twice,
// it would miss its own expectation, and be reported as having changed nothing.
class Call : public std::enable_shared_from_this<Call> {
 public:
  enum class Effect { reads, changes };

  Call(const std::shared_ptr<Members>& members, const char* path, const Json& body, Effect effect,
       std::function<void(Result<Json>)> done)
      : members_(members),
        path_(path),
        body_(std::make_shared<std::string>(body.dump())),
        effect_(effect),
        done_(std::move(done)),
        deadline_(members->clock->now() + answer_within),
        first_(members->favourite),
        alarm_(members->clock->alarm([this] { ask_next(); })) {}

  void ask_next() {
    const auto self = weak_from_this().lock();
    pausing_ = nullptr;
    const auto members = members_.lock();
    if (!members || asked_ == members->addresses.size() || sent_to_) return;
    const std::size_t member = (first_ + asked_++) % members->addresses.size();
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
      return finish(std::move(reply.body));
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
    if (asked_ < members.addresses.size() && members.clock->now() < deadline_) return ask_next();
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

  void finish(Result<Json> result) {
    alarm_->cancel();
    pausing_ = nullptr;
    std::exchange(done_, nullptr)(std::move(result));
  }

  std::weak_ptr<Members> members_;
  std::string path_;
  std::shared_ptr<const std::string> body_;
  Effect effect_;
  std::function<void(Result<Json>)> done_;
  Instant deadline_;
  std::size_t first_, asked_ = 0, waiting_ = 0;
  std::optional<std::size_t> sent_to_;  // the member that may have carried out the change
  bool reached_ = false;
  std::string problem_;
  Duration pause_ = first_pause;
  std::unique_ptr<Alarm> alarm_;
  std::shared_ptr<Call> pausing_;  // keeps the call alive while no request does
};

class EtcdRegistry final : public Registry {
 public:
  EtcdRegistry(EventLoop& loop, const ClusterFile& cluster)
      : members_(std::make_shared<Members>(loop, cluster)) {}

  void get(const std::string& prefix, std::function<void(Result<std::vector<Entry>>)> done) override {
    auto read = std::make_shared<PagedRead>(PagedRead{range_of(prefix), {}, std::move(done)});
    read->request["limit"] = entries_per_page;
    read_page(read);
  }

  void commit(Transaction transaction, std::function<void(Result<Revision>)> done) override {
    Json compare = Json::array(), success = Json::array();
    for (const auto& [key, revision] : transaction.expect) {
      compare.push_back(
          {{"key", to_base64(key)}, {"target", "MOD"}, {"mod_revision", std::to_string(revision)}});
    }
    for (const std::string& prefix : transaction.erase_prefixes) {
      success.push_back({{"request_delete_range", range_of(prefix)}});
    }
    for (auto& [key, value] : transaction.put) {
      success.push_back(
          {{"request_put", {{"key", to_base64(key)}, {"value", to_base64(sealed(std::move(value)))}}}});
    }
    call("/v3/kv/txn", {{"compare", std::move(compare)}, {"success", std::move(success)}},
         Call::Effect::changes, [done = std::move(done)](Result<Json> reply) {
           if (!reply) return done(tl::unexpected(reply.error()));
           done((*reply)["succeeded"] == true ? revision_of(*reply) : 0);
         });
  }

 private:
  struct PagedRead {
    Json request;
    std::vector<Entry> entries;
    std::function<void(Result<std::vector<Entry>>)> done;
    std::size_t members_passed_over = 0;  // for holding a damaged entry
  };

  static Revision revision_of(Json& reply) {
    return Revision(EtcdGateway::number(reply["header"], "revision"));
  }

  void call(const char* path, const Json& body, Call::Effect effect, std::function<void(Result<Json>)> done) {
    std::make_shared<Call>(members_, path, body, effect, std::move(done))->ask_next();
  }

  void read_page(const std::shared_ptr<PagedRead>& read) {
    call("/v3/kv/range", read->request, Call::Effect::reads, [this, read](Result<Json> reply) {
      if (!reply) return read->done(tl::unexpected(reply.error()));
      for (Json& pair : (*reply)["kvs"]) {
        auto key = pair.is_object() ? from_base64<std::string>(pair["key"]) : std::nullopt;
        auto value = key ? from_base64<Bytes>(pair["value"]) : std::nullopt;
        const auto intact = value ? unsealed(*value) : std::nullopt;
        if (!key) return read->done(unavailable("a member of etcd gave a malformed answer"));
        if (!intact && ++read->members_passed_over < members_->addresses.size()) {
          members_->favourite = (members_->favourite + 1) % members_->addresses.size();
          read->request.emplace("revision", std::to_string(revision_of(*reply)));
          read->request["key"] = to_base64(*key);
          return read_page(read);
        }
        Entry& entry = read->entries.emplace_back(
            Entry{std::move(*key), {}, Revision(EtcdGateway::number(pair, "mod_revision")), !intact});
        if (intact) entry.value.assign(intact->begin(), intact->end());
      }
      if ((*reply)["more"] != true || read->entries.empty()) return read->done(std::move(read->entries));
      read->request.emplace("revision", std::to_string(revision_of(*reply)));  // the first page's stays
      read->request["key"] = to_base64(read->entries.back().key + '\0');
      read_page(read);
    });
  }

  std::shared_ptr<Members> members_;
};

}  // namespace

std::unique_ptr<Registry> make_registry(EventLoop& loop, const ClusterFile& cluster) {
  return std::make_unique<EtcdRegistry>(loop, cluster);
}

}  // namespace tidewright::platform
