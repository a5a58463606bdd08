#include "client/enquirer.hpp"

#include <algorithm>

#include "base/wire.hpp"
#include "client/merged_news.hpp"
#include "control/keys.hpp"
#include "platform/backoff.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;
using platform::Duration;
using platform::Instant;
namespace ask = control::ask;

constexpr Duration ask_around_after = 400ms;
constexpr platform::Backoff repeats{1500ms, 4s, 3};  // to a coordinator that has said nothing
constexpr platform::Backoff retries{60ms, 1s, 4};    // to one that has said "not now", or refused
constexpr Duration retry_after = retries.first;
// Of a payload that has had no answer. Its offer may overtake it by way of another node, and be Wanted.
constexpr platform::Backoff resends{1500ms, 2min};
constexpr Duration widen_after = 1200ms;
constexpr Duration fall_back_after = 2500ms;
constexpr Duration unreachable_after = 5s;
constexpr Duration give_up_after = 12s;
// A pause of the client's own is not held against the cluster.
constexpr Duration own_pause_min = 1s;
constexpr std::size_t own_pauses_max = 16;
constexpr std::size_t contacts_max = 16, informants_max = 2 * contacts_max;
constexpr std::size_t large_request_bytes_min = 32 * KiB;
constexpr std::size_t slowest_link_bytes_each_second = 8 * KiB;

template <class... Kinds>
bool is_one_of(const control::Question& question) {
  return (std::holds_alternative<Kinds>(question) || ...);
}

// For a request that is too large to be repeated.
std::optional<ask::Offer> offer_of(const control::Question& question) {
  const auto* piece = std::get_if<ask::UploadSeeds>(&question);
  if (piece != nullptr && piece->rows.size() >= large_request_bytes_min)
    return ask::Offer{piece->job, piece->piece};
  const auto* job = std::get_if<ask::Submit>(&question);
  if (job != nullptr && control::encode_definition(job->definition).size() >= large_request_bytes_min)
    return ask::Offer{job->job, std::nullopt, job->key, job->backed_up};
  return std::nullopt;
}

bool never_changes(const control::Answer& answer) {
  return std::holds_alternative<job::Job>(answer) || std::holds_alternative<control::Confirmed>(answer);
}

}  // namespace

// One question, from the first attempt to the outcome.
class Enquirer::Enquiry {
 public:
  Enquiry(Enquirer& owner, control::Question question)
      : owner_(owner),
        question_(std::move(question)),
        offer_(offer_of(question_)),
        anyone_may_answer_(is_one_of<ask::Status, ask::Cluster, ask::Definition, ask::Outcomes>(question_)),
        asks_for_news_(is_one_of<ask::Status, ask::Cluster>(question_)),
        began_(now()),
        coordinator_due_(began_),
        others_due_(owner.coordinator_.empty() ? began_ : began_ + ask_around_after) {}

  Result<Outcome> run(const GoOn& go_on) {
    // Having had to fall back a moment ago, it does not wait as long again.
    const Duration patience = lately_orphaned() ? 2 * ask_around_after : fall_back_after;
    if (!lately_orphaned()) owner_.registry_answered_ = false;
    if (lately_orphaned() && asks_for_news_)
      for (const auto& [news, informant] : owner_.informants_) owner_.send(informant, question_, true);
    while (!go_on || go_on()) {
      // What is arriving may be the answer, and more answers would only share the link with it.
      const Instant turn_began = now();
      const bool is_receiving = owner_.may_answer_be_arriving();
      if (!is_receiving) send_what_is_due();
      const Duration pause =
          is_receiving ? 100ms : std::min({coordinator_due_, others_due_, now() + 100ms}) - now();
      owner_.connection_.run_until(
          [&] { return !owner_.replies_.empty() || !owner_.broken_.empty() || owner_.looked_up_; },
          std::max<Duration>(pause, 1ms));
      if (auto reply = read_replies()) return outcome({std::move(reply->answer)});

      const bool was_paused = now() - turn_began > pause + own_pause_min;
      if (is_receiving || (was_paused && pauses_++ < own_pauses_max) ||
          (upload_.is_under_way && on_the_link_ < upload_time_max_))
        on_the_link_ += now() - turn_began;
      const Duration waited = now() - began_ - on_the_link_;
      if (waited > patience && (fallback_ || is_one_of<ask::Locate>(question_))) {
        owner_.fell_back_at_ = now();
        owner_.is_crowded_ = fallback_ && fallback_->crowded;
        if (has_widened_ || (asks_for_news_ && !owner_.informants_.empty())) owner_.informants_ = informants_;
        if (fallback_) return outcome({std::move(fallback_->answer), fallback_from_coordinator_, false});
        break;
      }
      if (waited > (heard_ || owner_.registry_answered_ ? give_up_after : unreachable_after)) break;
    }
    return unavailable(explanation());
  }

 private:
  Instant now() const { return owner_.connection_.clock().now(); }

  bool lately_orphaned() const { return began_ - owner_.fell_back_at_ < 5s; }

  static Result<Outcome> outcome(Outcome got) {
    if (const auto* error = std::get_if<Error>(&got.answer)) return tl::unexpected(*error);
    return got;
  }

  void send_what_is_due() {
    if (now() >= coordinator_due_) {
      coordinator_due_ = now() + repeats.after(silences_++, jitter());
      if (!owner_.coordinator_.empty()) send_to_coordinator();
    }
    // The contacts may all have missed the news. Without etcd, only their view tells whom else to ask.
    if (!informants_.empty() && now() - began_ > widen_after && !owner_.registry_answered_ &&
        !(fallback_ && fallback_->crowded) && !std::exchange(has_widened_, true))
      for (const auto& [news, informant] : informants_)
        owner_.send(informant, ask::Cluster{~JobId{0}}, false);
    if (now() < others_due_) return;
    others_due_ = now() + ask_around_after;
    if (!owner_.contacts_.empty()) {
      const std::string& contact = owner_.contacts_[owner_.next_contact_++ % owner_.contacts_.size()];
      owner_.send(contact, anyone_may_answer_ ? question_ : ask::Shape{}, anyone_may_answer_);
    }
    // The nodes get the first chances: etcd is the one part that does not grow with the cluster.
    // But if they have just failed, they may all be on the wrong side of a partition.
    if (owner_.contacts_.empty() || lately_orphaned() || rounds_++ > (owner_.coordinator_.empty() ? 0 : 1))
      owner_.look_up_coordinator();
  }

  void send_to_coordinator() {
    if (offer_) return void(owner_.send(owner_.coordinator_, *offer_, true));
    owner_.send(owner_.coordinator_, question_, true);
    auto* deletion = std::get_if<ask::Delete>(&question_);
    if (deletion != nullptr && !std::exchange(deletion->repeated, true))
      first_deletion_ = owner_.numbers_;
    else if (deletion != nullptr)
      has_repeated_deletion_ = true;
  }

  // An offer is sent behind the payload, so it is Wanted again only if that was lost or turned away.
  void send_payload(std::uint64_t offer_number) {
    if (offer_number < upload_.number || now() < upload_.again_at) return;
    const std::size_t bytes = owner_.send(owner_.coordinator_, question_, true);
    upload_ = {owner_.numbers_, true, now() + resends.after(2 * payloads_++, jitter())};
    upload_time_max_ = 1s * (bytes / slowest_link_bytes_each_second);
    coordinator_due_ = now() + repeats.first;
  }

  // A coordinator that is cut off from etcd goes on naming itself, and so do its followers.
  void hear_of(const std::string& coordinator, control::Epoch epoch) {
    if (coordinator.empty() || epoch < owner_.epoch_) return;
    owner_.epoch_ = epoch;
    if (coordinator == owner_.coordinator_) return;
    owner_.coordinator_ = coordinator;
    upload_ = {};
    silences_ = refusals_ = 0;
    // Nodes may disagree for a while, and must not send it to and fro at full speed.
    coordinator_due_ = redirections_++ < 2 ? now() : std::min(coordinator_due_, now() + retry_after);
  }

  // Any reply shows which news its node has, so of the nodes that have the same only one is asked the
  // question.
  void seek_news(const Sent& sent, const control::Reply& reply) {
    const bool has_other_news =
        reply.version > 0 && informants_.size() < informants_max &&
        informants_.try_emplace({reply.version, reply.coordinator}, sent.address).second;
    if (sent.in_earnest) return;
    if (has_other_news) owner_.send(sent.address, question_, true);
    if (const auto* cluster = std::get_if<control::ClusterStatus>(&reply.answer)) {
      owner_.learn_contacts(cluster->view);
      const auto probe = [&](const std::string& address) {
        if (probed_.insert(address).second) owner_.send(address, ask::Shape{}, false);
      };
      std::ranges::for_each(owner_.contacts_, probe);
      // To a node that was cut off, those that know better are the absent ones.
      std::size_t asked = 0;
      for (const membership::Member& member : cluster->view.members) {
        if (member.standing == membership::Standing::absent &&
            member.service != membership::Service::forgotten && asked++ < contacts_max)
          probe(member.address);
      }
    }
  }

  // Returns a reply that settles the question, if one has come.
  std::optional<control::Reply> read_replies() {
    if (const auto lead = std::exchange(owner_.looked_up_, std::nullopt)) hear_of(lead->first, lead->second);
    for (const platform::Peer peer : std::exchange(owner_.broken_, {})) {
      others_due_ = std::min(others_due_, now() + retry_after);
      if (!owner_.coordinator_.empty() && peer == owner_.connection_.network().peer(owner_.coordinator_)) {
        coordinator_due_ = std::min(coordinator_due_, now() + 3 * retry_after + next_retry());
        // On taking a way round, what is on the direct way may yet arrive.
        if (owner_.connection_.network().reachability().detour_to(peer) == nullptr) upload_ = {};
      }
    }
    for (auto& [sent, reply] : std::exchange(owner_.replies_, {})) {
      heard_ = true;
      hear_of(reply.coordinator, control::epoch_of(reply.version));
      const bool from_coordinator = reply.coordinator == sent.address;
      if (asks_for_news_) seek_news(sent, reply);
      if (!sent.in_earnest) continue;
      if (from_coordinator) coordinator_due_ = now() + next_retry();
      const bool is_wanted = std::holds_alternative<control::Wanted>(reply.answer);
      if (reply.number >= upload_.number && !is_wanted) upload_.is_under_way = false;
      if (reply.number == upload_.number) upload_.again_at = now() + resends.after(payloads_, jitter()) / 8;
      const auto* error = std::get_if<Error>(&reply.answer);
      if (is_wanted) {
        if (sent.address == owner_.coordinator_) send_payload(reply.number);
      } else if (error != nullptr && reply.number == first_deletion_ && has_repeated_deletion_) {
        continue;  // the repeat may have overtaken it, and deleted the job that it finds missing
      } else if (error != nullptr && error->kind == Error::Kind::unavailable) {
        if (!error->message.empty()) excuse_ = error->message;
        if (reply.advancing) on_the_link_ = now() - began_;
      } else if (reply.confirmed || never_changes(reply.answer)) {
        return std::move(reply);
      } else {
        fall_back_on(std::move(reply), from_coordinator);
      }
    }
    return std::nullopt;
  }

  // The first contact is drawn at random, so no two clients have the same.
  std::uint64_t jitter() const { return (owner_.next_contact_ + owner_.numbers_) * 0x9e3779b97f4a7c15 >> 32; }

  Duration next_retry() {
    silences_ = 0;
    return retries.after(refusals_++, jitter());
  }

  // The version decides only what ranks leave open.
  void fall_back_on(control::Reply reply, bool from_coordinator) {
    if (!fallback_) {
      fallback_ = std::move(reply);
      fallback_from_coordinator_ = from_coordinator;
      return;
    }
    if (reply.version >= fallback_->version) {
      std::swap(*fallback_, reply);
      std::swap(fallback_from_coordinator_, from_coordinator);
    }
    if (asks_for_news_ && merge_news(fallback_->answer, std::move(reply.answer)))
      fallback_from_coordinator_ = from_coordinator;
  }

  std::string explanation() const {
    if (!excuse_.empty()) return excuse_;
    const std::string cluster = "the cluster of " + owner_.connection_.path().string();
    if (heard_ && !owner_.registry_answered_) return cluster + " has no coordinator: " + control::no_quorum;
    if (heard_) return cluster + " has no coordinator that answers: see the nodes' logs";
    if (const auto& versions = owner_.connection_.versions_at_odds()) {
      return cluster + " runs Tidewright " + versions->first + ", and this program is " + versions->second +
             ": use the nodes' version, or restart them all with this one";
    }
    return "cannot reach " + cluster +
           ": no node answers; start it with `tidewright up` or `tidewright node`";
  }

  Enquirer& owner_;
  control::Question question_;
  const std::optional<ask::Offer> offer_;  // if there is one, the question is sent only when it is Wanted
  const bool anyone_may_answer_, asks_for_news_;
  const Instant began_;
  Instant coordinator_due_, others_due_;
  std::size_t rounds_ = 0, redirections_ = 0, pauses_ = 0;

  unsigned silences_ = 0, refusals_ = 0, payloads_ = 0;
  std::uint64_t first_deletion_ = 0;  // the number of that request
  bool has_repeated_deletion_ = false;

  // The last payload, if it went to the present coordinator and is not known to be lost.
  struct Upload {
    std::uint64_t number = 0;
    bool is_under_way = false;
    Instant again_at{};
  } upload_;
  Duration upload_time_max_{};
  Duration on_the_link_{};  // the time that large frames have taken, which is not held against the cluster

  Informants informants_;
  std::set<std::string> probed_;
  bool has_widened_ = false;

  bool heard_ = false;
  std::string excuse_;
  std::optional<control::Reply> fallback_;
  bool fallback_from_coordinator_ = false;
};

Enquirer::Enquirer(Connection& connection)
    : connection_(connection),
      contacts_(connection.cluster().contacts),
      next_contact_(connection.random()),
      fell_back_at_(connection.clock().now() - 1h) {
  for (const auto& member : connection.cluster().etcd) {
    if (!member.node.empty() && std::ranges::count(contacts_, member.node) == 0)
      contacts_.push_back(member.node);
  }
  connection.network().reachability().set_nodes(contacts_);
  connection.network().listen(platform::Channel::control, *this);
}

Result<Enquirer::Outcome> Enquirer::ask(control::Question question, const GoOn& go_on) {
  sent_.clear();
  replies_.clear();
  is_crowded_ = false;
  auto outcome = Enquiry(*this, std::move(question)).run(go_on);
  // The epoch that it knows may be void, if etcd is new or has gone back in time.
  if (!outcome || !outcome->confirmed) epoch_ = 0;
  if (const auto* cluster = outcome ? std::get_if<control::ClusterStatus>(&outcome->answer) : nullptr) {
    learn_contacts(cluster->view);
    connection_.network().reachability().set_nodes(contacts_);
  }
  return outcome;
}

std::vector<bool> Enquirer::offer(std::vector<control::Question> questions, Duration patience) {
  std::vector<bool> accepted(questions.size());
  if (coordinator_.empty()) return accepted;
  sent_.clear();
  replies_.clear();
  broken_.clear();
  const std::uint64_t first = numbers_ + 1;
  for (control::Question& question : questions) send(coordinator_, std::move(question), true);
  connection_.run_until([&] { return sent_.empty() || !broken_.empty(); }, patience);
  for (const auto& [sent, reply] : replies_)
    accepted[reply.number - first] =
        reply.confirmed && std::holds_alternative<control::Accepted>(reply.answer);
  return accepted;
}

std::vector<control::Answer> Enquirer::ask_each(const std::vector<std::string>& addresses,
                                                const control::Question& question) {
  std::vector<control::Answer> answers;
  for (auto& [address, answer] : gather(addresses, question)) answers.push_back(std::move(answer));
  return answers;
}

std::set<std::string> Enquirer::those_that_answer(const std::vector<std::string>& addresses) {
  std::set<std::string> found;
  for (auto& [address, answer] : gather(addresses, control::ask::Locate{.own = true})) found.insert(address);
  return found;
}

Enquirer::Answers Enquirer::gather(const std::vector<std::string>& addresses,
                                   const control::Question& question) {
  constexpr std::size_t at_once = 128;
  Answers answers;
  for (std::size_t first = 0; first < addresses.size(); first += at_once) {
    const std::size_t count = std::min(at_once, addresses.size() - first);
    sent_.clear();
    replies_.clear();
    broken_.clear();
    for (std::size_t i = first; i < first + count; ++i) send(addresses[i], question, true);
    const auto settled = [&] {
      return std::ranges::all_of(sent_, [&](const auto& sent) {
        return std::ranges::count(broken_, connection_.network().peer(sent.second.address)) > 0;
      });
    };
    wait_a_moment(settled);
    // Those behind a cut link have been found another way by now.
    const std::vector<platform::Peer> broken = std::exchange(broken_, {});
    for (const auto& [number, sent] : std::exchange(sent_, {})) {
      const platform::Peer peer = connection_.network().peer(sent.address);
      if (std::ranges::count(broken, peer) > 0 && connection_.network().reaches(peer))
        send(sent.address, question, true);
    }
    wait_a_moment(settled);
    for (auto& [sent, reply] : replies_) answers.emplace_back(sent.address, std::move(reply.answer));
  }
  return answers;
}

bool Enquirer::may_answer_be_arriving() {
  platform::Overlay& network = connection_.network();
  return std::ranges::any_of(sent_, [&](const auto& entry) {
    const Sent& sent = entry.second;
    return sent.in_earnest && !sent.was_sending && network.is_receiving(network.peer(sent.address));
  });
}

// And for as long as an answer is arriving.
void Enquirer::wait_a_moment(const std::function<bool()>& is_settled) {
  const Instant until = connection_.clock().now() + 1s;
  while (!connection_.run_until(is_settled, 100ms) &&
         (may_answer_be_arriving() || connection_.clock().now() < until)) {
  }
}

void Enquirer::learn_contacts(const membership::View& view) {
  for (const membership::Member& member : view.members) {
    if (contacts_.size() >= contacts_max) return;
    if (member.standing == membership::Standing::present &&
        std::ranges::count(contacts_, member.address) == 0) {
      contacts_.push_back(member.address);
    }
  }
}

std::size_t Enquirer::send(const std::string& address, control::Question question, bool in_earnest) {
  platform::Overlay& network = connection_.network();
  const platform::Peer peer = network.peer(address);
  sent_[++numbers_] = {address, in_earnest, network.is_receiving(peer)};
  Bytes frame = control::frame_of({numbers_, std::move(question)});
  const std::size_t bytes = frame.size();
  if (!network.send(peer, platform::Channel::control, std::move(frame))) broken_.push_back(peer);
  return bytes;
}

void Enquirer::look_up_coordinator() {
  if (std::exchange(looking_up_, true)) return;
  connection_.registry().get(control::keys::lead, [this](const auto& entries) {
    looking_up_ = false;
    registry_answered_ = entries.has_value();
    if (!entries || entries->empty()) return;
    if (const auto lead = wire::decode<control::Lead>(entries->front().value))
      looked_up_.emplace(lead->address, entries->front().revision);
  });
}

void Enquirer::on_frame(platform::Peer, ByteView frame) {
  std::optional<control::Reply> reply = control::reply_in(frame);
  if (!reply) return;
  auto sent = sent_.extract(reply->number);
  if (!sent) return;
  has_heard_ = true;
  replies_.emplace_back(std::move(sent.mapped()), std::move(*reply));
}

void Enquirer::on_broken(platform::Peer peer) {
  if (std::ranges::count(broken_, peer) == 0) broken_.push_back(peer);
}

}  // namespace tidewright::client
