// Gets an answer out of a cluster. It finds the coordinator through the cluster file's contacts or
// through etcd, whichever works, and keeps asking around for as long as the coordinator does not answer.
#pragma once

#include <set>

#include "client/connection.hpp"
#include "control/bulletin.hpp"
#include "control/requests.hpp"

namespace tidewright::client {

class Enquirer final : private platform::Network::Receiver {
 public:
  struct Outcome {
    control::Answer answer;        // never an Error
    bool from_coordinator = true;  // or else from a node that had lost its coordinator
    bool confirmed = true;         // or else it may be as old as any partition
  };
  using GoOn = std::function<bool()>;

  explicit Enquirer(Connection& connection);

  // `go_on` is called a few times a second; if it returns false the outcome is `unavailable`.
  Result<Outcome> ask(control::Question question, const GoOn& go_on = {});
  // Puts them all to the coordinator that last answered, and tells which it has accepted in that time. None
  // is repeated.
  std::vector<bool> offer(std::vector<control::Question> questions, platform::Duration patience);
  // Asks each node, and returns the answers of those that reply within a moment.
  std::vector<control::Answer> ask_each(const std::vector<std::string>& addresses,
                                        const control::Question& question);
  std::set<std::string> those_that_answer(const std::vector<std::string>& addresses);
  bool has_heard() const { return has_heard_; }  // from any node, ever
  // Whether etcd answered when it was last asked who coordinates, which precedes any unconfirmed outcome.
  bool registry_answered() const { return registry_answered_; }
  // Whether the last outcome came from a node that has its coordinator still, but in a crowd.
  bool is_crowded() const { return is_crowded_; }

 private:
  struct Sent {
    std::string address;
    bool in_earnest;   // or else only to learn who coordinates
    bool was_sending;  // something else, such as slices that a reader has had from another node since
  };
  class Enquiry;
  // A node for each version of the news, and the coordinator that it is from.
  using Informants = std::map<std::pair<std::uint64_t, std::string>, std::string>;
  using Answers = std::vector<std::pair<std::string, control::Answer>>;  // with the address of each

  Answers gather(const std::vector<std::string>& addresses, const control::Question& question);
  void on_frame(platform::Peer from, ByteView frame) override;
  void on_broken(platform::Peer peer) override;
  // Returns the size of the request.
  std::size_t send(const std::string& address, control::Question question, bool in_earnest);
  bool may_answer_be_arriving();
  void wait_a_moment(const std::function<bool()>& is_settled);
  void look_up_coordinator();
  void learn_contacts(const membership::View& view);

  Connection& connection_;
  std::vector<std::string> contacts_;
  std::size_t next_contact_ = 0;
  std::string coordinator_;
  Informants informants_;     // when it last had to fall back
  control::Epoch epoch_ = 0;  // the latest that it has heard of
  bool has_heard_ = false;
  platform::Instant fell_back_at_;

  std::uint64_t numbers_ = 0;
  std::map<std::uint64_t, Sent> sent_;  // for the present question
  std::vector<std::pair<Sent, control::Reply>> replies_;
  std::vector<platform::Peer> broken_;
  bool looking_up_ = false, registry_answered_ = false, is_crowded_ = false;
  std::optional<std::pair<std::string, control::Epoch>> looked_up_;
};

}  // namespace tidewright::client
