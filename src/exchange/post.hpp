// Letters from any node to any other, gathered into batches and routed in two tiers.
// A letter arrives at most once, in no particular order, and is lost only when something fails.
#pragma once

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace tidewright::exchange {

enum class Topic : std::uint8_t { particles, releases, arrivals, records };
constexpr std::size_t topic_count = 4;

// Stepping waits for these. The others pass between all nodes and all homes, and can wait for company.
constexpr bool is_urgent(Topic topic) { return topic == Topic::particles; }

constexpr std::size_t letter_bytes_max = MiB;

class Post {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void on_letter(NodeId from, ByteView letter) = 0;  // the view ends with the call
  };

  virtual ~Post() = default;
  virtual void subscribe(Topic topic, Reader& reader) = 0;
  // Whether the way to another node is open and has credit. Senders ask first, and hold back if not.
  virtual bool has_credit(NodeId to) const = 0;
  // The letter is `head` and then `body`. Beyond the bound that credit protects, it is dropped.
  virtual void send(NodeId to, Topic topic, ByteView head, ByteView body) = 0;
};

}  // namespace tidewright::exchange
