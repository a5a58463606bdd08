#include "deploy/etcd/surveyor.hpp"

#include <random>

#include "base/wire.hpp"
#include "deploy/folders.hpp"

namespace tidewright::deploy {

using namespace std::chrono_literals;

constexpr int patience_max = 16;

// A question if it has no sighting, and otherwise the answer.
struct Surveyor::Message {
  std::uint64_t survey = 0;
  std::vector<std::uint8_t> way;  // the asker first, and last the member that is asked
  bool pass_on = false;
  std::optional<Sighting> sighting;

  void serialize(auto& archive) { archive(survey, way, pass_on, sighting); }
};

Surveyor::Surveyor(platform::EventLoop& loop, platform::Network& network,
                   const platform::ClusterFile& cluster, EtcdMember& own)
    : loop_(loop),
      network_(network),
      members_(cluster.etcd),
      own_(own),
      survey_(std::uint64_t(std::random_device()()) << 32) {  // unlike any of an earlier process
  network_.listen(platform::Channel::control, *this);
}

Result<std::vector<Sighting>> Surveyor::survey() {
  ++survey_;
  answers_.clear();
  const auto began = std::chrono::steady_clock::now();
  const auto complete = [this] { return answers_.size() + 1 == members_.size() || loop_.stopped(); };
  for (const bool pass_on : {false, true}) {
    for (std::size_t member = 0; member < members_.size(); ++member) {
      if (member != own_.index())
        send(member, {survey_, {std::uint8_t(own_.index()), std::uint8_t(member)}, pass_on});
    }
    if (loop_.run_until(complete, patience_ * (pass_on ? 700ms : 300ms))) break;
  }
  if (complete() && std::chrono::steady_clock::now() - began < 300ms) patience_ = 1;
  std::vector<Sighting> sightings;
  for (std::size_t member = 0; member < members_.size(); ++member) {
    if (member != own_.index() && !answers_.contains(member)) {
      missed_ = member;
      missed_in_ = survey_;
      return unavailable("etcd has no quorum, and waits for the node at " + members_[member].node +
                         ", which may hold the latest writes; start that node, or see --trust-etcd-disk");
    }
    sightings.push_back(member == own_.index() ? own_.sighting() : answers_[member]);
  }
  missed_.reset();
  return sightings;
}

std::vector<std::uint8_t> Surveyor::way_to(std::size_t member) const {
  return ways_.contains(member) ? ways_.at(member)
                                : std::vector{std::uint8_t(own_.index()), std::uint8_t(member)};
}

void Surveyor::send(std::size_t member, const Message& message) {
  network_.send(network_.peer(members_[member].warden), platform::Channel::control, wire::encode(message));
}

void Surveyor::answer(Message question) {
  auto& [survey, sighting] = last_told_[question.way.front()];
  // A question may come by a long way after the asker's next one.
  if (question.survey >> 32 == survey >> 32 && question.survey < survey) return;
  for (std::size_t next = 0; question.pass_on && next < members_.size(); ++next) {
    if (std::ranges::count(question.way, next) > 0) continue;
    Message onward = question;
    onward.way.push_back(std::uint8_t(next));
    send(next, onward);
  }
  if (!renew_claim(own_.process().folder())) return;
  if (std::exchange(survey, question.survey) != question.survey) sighting = own_.sighting();
  question.sighting = sighting;
  send(question.way[question.way.size() - 2], question);
}

void Surveyor::on_frame(platform::Peer, ByteView frame) {
  const auto message = wire::decode<Message>(frame);
  if (!message || message->way.size() < 2 || std::ranges::max(message->way) >= members_.size()) return;
  const auto here = std::ranges::find(message->way, own_.index());
  if (here == message->way.end()) return;
  if (!message->sighting) return answer(*message);
  if (here != message->way.begin()) return send(*std::prev(here), *message);
  if (message->survey == survey_) {
    const bool is_first = answers_.insert_or_assign(message->way.back(), *message->sighting).second;
    auto& way = ways_[message->way.back()];
    if (is_first || message->way.size() < way.size()) way = message->way;
  }
  // The member that a survey lacked is there, and only slow.
  if (missed_ == message->way.back() && message->survey <= missed_in_) {
    patience_ = std::min(2 * patience_, patience_max);
    missed_.reset();
  }
}

}  // namespace tidewright::deploy
