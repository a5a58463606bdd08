// How two of three members go on by --trust-etcd-disk, if the third was lost while one of them rejoined.
//
// The voters are then the survivor and the lost one, so there is no quorum. But for the same reason nothing
// can have been acknowledged without the survivor. It ends its log with entries that give up every seat, and
// make two new ones: for itself, and for the member that was rejoining.
//
// The third may be only cut off, and may have done the same. But neither can go on alone, and their partner
// runs in one seat at a time. It leaves that only for a log that has all that it has acknowledged there.
#pragma once

#include <spdlog/logger.h>

#include "deploy/etcd/admin.hpp"

namespace tidewright::deploy {

class Reseater {
 public:
  Reseater(EtcdAdmin& admin, spdlog::logger& log) : admin_(admin), log_(log) {}

  // While there is no quorum, and just one other member's node answers.
  Result<> tend(EtcdMember& ward, std::size_t partner, const Sighting& its);
  void forget() { alone_since_.reset(); }  // that is no longer so
  bool is_at_work() const { return alone_since_.has_value(); }

 private:
  std::optional<Testimony> testify(EtcdMember& ward);
  Result<> reseat(EtcdMember& ward, std::size_t partner, const Testimony& testimony);
  Result<> follow(EtcdMember& ward, const Sighting& survivor);

  EtcdAdmin& admin_;
  spdlog::logger& log_;
  std::optional<std::chrono::steady_clock::time_point> alone_since_;
};

}  // namespace tidewright::deploy
