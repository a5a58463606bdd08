#include "control/control.hpp"

#include "base/stored.hpp"
#include "control/canvass.hpp"
#include "control/coordinator/coordinator.hpp"
#include "control/election.hpp"
#include "control/file_matcher.hpp"
#include "control/relay.hpp"
#include "control/route.hpp"
#include "control/seed_ferry.hpp"
#include "control/seed_intake.hpp"
#include "control/worker.hpp"
#include "platform/backoff.hpp"

namespace tidewright::control {

class Control::Parts final : public platform::Network::Receiver {
 public:
  Parts(platform::Platform platform, membership::Member self, store::Store& store, Tracer& tracer,
        EtcdFault etcd_fault, std::vector<job::Crash> crashes, Renewal renewal, EtcdGauge etcd_room,
        SeedVault* vault)
      : platform_(platform),
        self_(std::move(self)),
        store_(store),
        tracer_(tracer),
        etcd_fault_(std::move(etcd_fault)),
        etcd_room_(std::move(etcd_room)),
        vault_(vault),
        crashes_(std::move(crashes)),
        renewal_(std::move(renewal)),
        watch_(platform.clock),
        links_(platform.network),
        relay_(
            platform.clock, links_, [this](std::vector<Report> reports) { send_up(std::move(reports)); },
            [this] { return !lead_address_.empty() && links_.is_backed_up(lead_address_); }),
        worker_(platform.log, bulletin_, store, tracer),
        intake_(platform.clock, store, vault),
        ferry_(platform, watch_, store, intake_),
        tick_alarm_(platform.clock.alarm([this] { tick(); })),
        report_alarm_(platform.clock.alarm([this] { report(true); })) {
    self_.incarnation = platform.random() | 1;
    platform.network.listen(platform::Channel::control, *this);
    reachability().on_news([this] { on_unreached(); });
    store.on_change([this] { on_store_change(); });
    tracer.on_news([this] { report_soon(); });
    set_tick(0s);
  }

  void on_frame(platform::Peer from, ByteView frame) override {
    links_.on_frame();
    std::optional<Message> message = decode(frame);
    if (!message || !election_) return;
    retire_if_deposed();
    if (auto* pulse = std::get_if<Pulse>(&*message)) {
      on_pulse(from, *pulse);
    } else if (auto* passing = std::get_if<Report>(&*message)) {
      relay_.gather(std::move(*passing), beat_.pace);
    } else if (auto* bundle = std::get_if<Bundle>(&*message)) {
      if (coordinator_) coordinator_->on_bundle(std::move(*bundle));
    } else if (auto* request = std::get_if<Request>(&*message)) {
      on_request(from, std::move(*request));
    } else if (auto* filing = std::get_if<Filing>(&*message)) {
      // A deed that comes late must not take back the note of a deletion that followed it.
      if (pass_down(*filing) && !bulletin_.deleted().contains(filing->job))
        store_.file(filing->job, std::move(filing->deed));
    } else if (const auto* fetch = std::get_if<FetchDeed>(&*message)) {
      store_.read_deed(fetch->job, [this, from, job = fetch->job](store::Deed deed) {
        links_.reply(from, FetchedDeed{job, std::move(deed)});
      });
    } else if (auto* fetched = std::get_if<FetchedDeed>(&*message)) {
      if (coordinator_) coordinator_->on_deed(std::move(*fetched));
    } else if (auto* listing = std::get_if<Listing>(&*message)) {
      if (pass_down(*listing)) store_.keep_list(std::move(listing->list));
    } else if (std::holds_alternative<FetchList>(*message)) {
      links_.reply(from, store_.list());
    } else if (auto* list = std::get_if<store::DiskList>(&*message)) {
      if (coordinator_) coordinator_->on_list(std::move(*list));
    } else if (const auto* summons = std::get_if<Summons>(&*message)) {
      for (const std::string& address : summons->addresses) links_.send(address, Summons{});
      if (summons->addresses.empty()) election_->skip_turn();
    } else if (const auto* question = std::get_if<DoesDiskWork>(&*message)) {
      if (question->node == id_ && has_sound_disk()) links_.reply(from, DiskWorks{id_});
    } else if (const auto* works = std::get_if<DiskWorks>(&*message)) {
      if (works->node < view().members.size()) canvass_.on_answer(*works);
    }
  }

  void on_readers_frame(platform::Peer from, ByteView frame) override {
    const std::optional<Glimpse> request = glimpse_request(frame);
    if (!request) return;
    if (request->only_reads) return on_frame(from, frame);
    links_.reply(from, Reply{request->number, true, 0, "", may_only_read()});
  }

  void on_broken(platform::Peer) override {}

 private:
  const membership::View& view() const { return *bulletin_.view(); }
  platform::Reachability& reachability() const { return platform_.network.reachability(); }

  void on_store_change() {
    if (worker_.on_store_change()) report_soon();
    if (election_ || !store_.disk()) return;
    self_.disk = *store_.disk();
    election_.emplace(
        platform_, watch_, self_, [this](const Lead& lead, Epoch epoch) { on_lead(lead, epoch); },
        [this] { start_anew(); }, renewal_.give_way, [this] { rejoin(); });
    if (store_.is_checked()) election_->note_disk_checked();
    election_->tick(true, beat_.pace);
  }

  // At uneven intervals: a steady alarm can fall into step with a throttle, and seem punctual.
  void set_tick(Duration delay) {
    tick_due_ = platform_.clock.now() + delay;
    tick_alarm_->set(delay);
  }

  void tick() {
    const Duration worked_before = std::exchange(worked_, tracer_.time_worked());
    const bool was_slow = lateness_.read().stalled > stalled_max;
    const Duration late = platform_.clock.now() - tick_due_;
    const bool stalled = lateness_.add(late, tracer_.longest_nap(), worked_ - worked_before);
    tracer_.note_lateness(late - tracer_.longest_nap(), beat_.pace.strain);
    const Duration now = watch_.now();
    const std::size_t nodes = std::max(view().members.size(), election_ ? election_->nodes_seen() : 0);
    strain_.note_lateness(lateness_.recurring(), platform_.clock.now(), nodes);
    stall_strain_.note_lateness(lateness_.recurring_stall(), platform_.clock.now(), nodes);
    if (coordinator_) coordinator_->set_own_strain(stall_strain_.value());
    strain_.note_frame(platform_.network.slowest_frame(), platform_.clock.now());
    Pace pace = own_pace();
    watch_.set_stride(pace.beat());
    reachability().set_patience(pace.detour());
    // After a stall it soon looks again, so that a slow node is found as quickly in a large cluster.
    set_tick((stalled ? 100ms : pace.beat()) * static_cast<int>(20 + platform_.random() % 40) / 100);
    if (!election_) return on_store_change();
    retire_if_deposed();

    const bool unheard = now - acknowledged_at_ > pace.detour();
    if (!unheard) route_.straighten(now);
    if (unheard) ferry_.offer(std::min(now - acknowledged_at_, platform_.clock.now() - began_), nodes);
    const bool seeks_room = unheard && introduced_ && election_->is_lead_without_room() && has_sound_disk();
    seeks_room ? canvass_.ask(view(), id_, jitter()) : canvass_.reset();
    election_->set_has_room(seeks_room && canvass_.has_partner());
    election_->check_roster(bulletin_.view(), acknowledged_at_);
    if ((unheard && introduced_ && now - rerouted_at_ > between_reroutes(pace)) || should_leave_relay()) {
      fail_over();
    } else if (!was_slow && lateness_.read().stalled > stalled_max) {
      report(true);
    } else if (now - reported_at_ > between_reports(pace.beat() * 3 / 2)) {
      report(false);
    }
    // No crowd explains a coordinator that is silent and refuses connections too.
    const bool is_dead = refuses(lead_address_) && now - acknowledged_at_ > 5 * pace.beat();
    if (is_dead) pace = {pace.nodes, pace.busy, std::min(pace.slack, slack_max)};
    // To watch the vigil deposes nobody who keeps it. So where beats are long, that begins before any detour.
    const Duration allowance = election_->is_next_in_line() ? 0s : pace.slack / 2;
    const bool is_overdue =
        now - acknowledged_at_ > std::max<Duration>(1250ms, pace.beat() * 5 / 4) + allowance;
    // A coordinator that has heard of a later one, or of another with its epoch, must find out which is void.
    const bool has_rival =
        heard_.epoch > lead_epoch_ || heard_.clashes_with({lead_epoch_, self_.incarnation});
    const bool discontented =
        coordinator_ ? has_rival : unheard || is_overdue || beat_.yielding || refuses(lead_address_);
    if (store_.is_checked()) election_->note_disk_checked();
    election_->tick(discontented, pace, is_dead ? 0s : strain_.value(), is_dead);
  }

  bool has_sound_disk() const { return store_.is_checked() && store_.health().fault.empty(); }

  // The same from one report to the next, so that a wait is not drawn afresh at every tick.
  std::uint64_t jitter() const { return (self_.incarnation + serial_) * 0x9e3779b97f4a7c15 >> 32; }

  // Reports that no pulse has asked for grow rarer while none is acknowledged.
  Duration between_reports(Duration usual) {
    const Duration unanswered = watch_.now() - acknowledged_at_ - beat_.pace.detour();
    return platform::Backoff{usual, beat_.pace.silence()}.after(unanswered, jitter());
  }

  // Each new relay costs a connection. If several have failed, the fault is not theirs.
  Duration between_reroutes(const Pace& pace) const {
    const platform::Peer relay = platform_.network.peer(view().members[route_.relay()].address);
    const Duration slowest = std::min<Duration>(80ms * view().members.size(), 8s);
    return platform::Backoff{pace.detour(), slowest, quick_reroutes}.after(reroutes_, jitter()) +
           4 * platform_.network.round_trip(relay);
  }

  bool should_leave_relay() {
    return relay_refuses() &&
           (reroutes_ <= quick_reroutes || watch_.now() - rerouted_at_ > between_reroutes(beat_.pace) / 8);
  }

  // A coordinator that hangs cannot tell that the crowd has gone. Its last word fades slowly, since an idle
  // node may not feel a crowd that starves the busy ones.
  Pace own_pace() {
    Pace pace = beat_.pace;
    if (pace.strain > 0s) {
      pace.strain = Strain::faded(pace.strain, (watch_.now() - acknowledged_at_) / 4);
      pace.slack = std::max(std::min(pace.slack, slack_max), pace.strain);
    }
    pace.slack = std::max(pace.slack, strain_.value());
    return pace;
  }

  bool is_led_in_a_crowd() {
    return std::max(beat_.pace.strain, strain_.value()) > 0s && !refuses(lead_address_) &&
           watch_.now() - acknowledged_at_ <= own_pace().detour();
  }

  void fail_over() {
    rerouted_at_ = watch_.now();
    ++reroutes_;
    route_.fail_over(view(), id_, platform_.random, rerouted_at_);
    report(true);
  }

  std::map<NodeId, Accusation> accusations() const {
    std::map<NodeId, Accusation> accused;
    for (const auto& [address, refuses] : reachability().unreached()) {
      const auto member = std::ranges::find(view().members, address, &membership::Member::address);
      const auto node = static_cast<NodeId>(member - view().members.begin());
      if (view().alive(node)) accused[node] = {member->incarnation, refuses};
    }
    return accused;
  }

  bool refuses(const std::string& address) const {
    return std::ranges::any_of(reachability().unreached(),
                               [&](const auto& peer) { return peer.refuses && peer.address == address; });
  }

  bool relay_refuses() const { return introduced_ && refuses(view().members[route_.relay()].address); }

  void on_unreached() {
    if (should_leave_relay()) {
      fail_over();
    } else if (!accusations().empty()) {
      report_soon();
    }
  }

  void on_lead(const Lead& lead, Epoch epoch) {
    const Reign reign{epoch, lead.incarnation};
    if (reign == renewal_.lapsed) renewal_.lapsed = {};
    election_->note(reign);
    if (epoch <= lead_epoch_) return;
    follow(lead.address, epoch);
    if (lead.incarnation != self_.incarnation) return;
    coordinator_ = std::make_unique<Coordinator>(platform_, watch_, links_, self_, epoch, view(),
                                                 std::max(beat_.pace.strain, strain_.value()), renewal_);
  }

  void follow(const std::string& address, Epoch epoch) {
    if (coordinator_) platform_.log.info("no longer coordinator: {} has epoch {}", address, epoch);
    coordinator_.reset();
    strain_.note_verdict();
    lead_address_ = address;
    lead_epoch_ = epoch;
  }

  void start_anew() {
    if (!renewal_.start_anew) return;
    platform_.log.warn("etcd is new, or has gone back in time: this node begins again, and keeps its data");
    std::exchange(renewal_.start_anew, nullptr)(heard_);
  }

  // The registry has lost nothing, so the coordinator must hear of no lapse: it would stop all jobs.
  void rejoin() {
    if (!renewal_.start_anew) return;
    platform_.log.warn(
        "a forgotten node's number has passed to another: this node begins again, and keeps its data");
    std::exchange(renewal_.start_anew, nullptr)(saw_lapse_ ? heard_ : Reign());
  }

  void retire_if_deposed() {
    if (coordinator_ && coordinator_->registry_went_back()) start_anew();
    if (coordinator_ && coordinator_->deposed()) {
      platform_.log.info("no longer coordinator: another node has taken over");
      coordinator_.reset();
      lead_address_.clear();
    }
  }

  void on_pulse(platform::Peer from, const Pulse& pulse) {
    const Reign reign{pulse.beat.epoch, pulse.beat.coordinator};
    if (reign.epoch < beat_.epoch || reign == renewal_.lapsed || reign.clashes_with(election_->reign()))
      return;
    if (bulletin_.contradicts(pulse.news, id_)) return election_->check_roster(bulletin_.view(), {});
    if (reign.epoch >= heard_.epoch) heard_ = reign;
    election_->note(reign);
    const auto own = std::ranges::find_if(pulse.directives, [&](const Directive& directive) {
      const auto entry = pulse.news.members.find(directive.node);
      return pulse.relayed || directive.node == id_ || directive.incarnation == self_.incarnation ||
             (entry != pulse.news.members.end() && entry->second.value.address == self_.address);
    });
    if (own != pulse.directives.end() && !introduced_) id_ = own->node;
    read(pulse.news);
    if (!pulse.relayed) relay_.pass_down(pulse, view(), id_);
    if (own == pulse.directives.end()) return;
    if (pulse.beat.epoch == beat_.epoch && pulse.beat.round <= beat_.round) return;

    if (std::exchange(recognised_, own->incarnation == self_.incarnation) && !recognised_ &&
        own->incarnation != 0)
      election_->note_namesake(own->incarnation);
    pulsed_at_ = watch_.now();
    if (pulse.beat.epoch > beat_.epoch || (recognised_ && own->serial > acknowledged_serial_)) {
      acknowledged_serial_ = recognised_ ? own->serial : 0;
      // A coordinator whose acknowledgements are this stale calls the node absent, and must not content it.
      const Duration fresh_until = pulse.beat.epoch > beat_.epoch
                                       ? pulsed_at_
                                       : sent_at(acknowledged_serial_) + 2 * pulse.beat.pace.silence();
      acknowledged_at_ = std::clamp(fresh_until, acknowledged_at_, pulsed_at_);
      if (acknowledged_at_ == pulsed_at_) reroutes_ = 0;
    }
    beat_ = pulse.beat;
    saw_lapse_ &= !recognised_ || own->serial == 0;
    // A coordinator that has not heard this node says nothing of its side.
    if (view().alive(id_) && recognised_ && own->serial > 0)
      election_->set_side(beat_.side, beat_.pace.nodes);
    pulse_sender_ = from;
    worker_.acknowledge_inventory(beat_, recognised_ ? own->inventory : 0);
    // A node that has crashed starts no job until the coordinator has had a report, which tells of that.
    const bool crashes_known = crashes_.empty() || own->serial > 0;
    if (recognised_ && introduced_ && crashes_known && bulletin_.version() == pulse.news.version) {
      for (const Traced& traced : beat_.traced) bulletin_.refresh(traced.status);
      worker_.obey(pulse, *own);
      intake_.recall(own->orders.reseed);
      ferry_.ask_for(own->orders.reseed);
    }
    if (vault_ != nullptr) clear_vault(pulse.news, own->orders);
    report(false);
  }

  // Of a report that is too old to be remembered: long ago.
  Duration sent_at(std::uint64_t serial) const {
    return serial_ - serial < reports_sent_at_.size() ? reports_sent_at_[serial % reports_sent_at_.size()]
                                                      : 0s;
  }

  void clear_vault(const News& news, const Orders& orders) {
    std::vector<JobId> gone = orders.unseed;
    std::erase_if(gone, [this](JobId job) { return bulletin_.jobs().contains(job); });
    for (const auto& [job, entry] : news.jobs)
      if (coordinator_ && entry.value.state == JobState::deleted) gone.push_back(job);
    if (!gone.empty()) vault_->erase(std::move(gone));
  }

  void read(const News& news) {
    const std::shared_ptr<const membership::View> before = bulletin_.view();
    bulletin_.apply(news);
    if (view().version == before->version && introduced_) return;
    update_reachability(*before);
    if (!introduced_) {
      const auto own = std::ranges::find(view().members, self_.address, &membership::Member::address);
      if (own == view().members.end()) return;
      id_ = static_cast<NodeId>(own - view().members.begin());
      introduced_ = true;
      platform_.log.info("joined as node {} of {}", id_, view().members.size());
    }
    if (epoch_of(view().version) > lead_epoch_) {
      follow(view().members[view().coordinator].address, epoch_of(view().version));
    }
    if (id_ < before->members.size() && view().has_lost(id_, *before)) strain_.note_verdict();
    route_.set_view(view(), id_);
    election_->set_view(view(), id_);
    store_.set_view(bulletin_.view(), id_);
    tracer_.set_view(bulletin_.view(), id_);
  }

  void update_reachability(const membership::View& before) {
    platform::Path addresses;
    std::set<std::string> absent;
    for (NodeId node = 0; node < view().members.size(); ++node) {
      const membership::Member& member = view().members[node];
      addresses.push_back(member.address);
      // The view may be older than the last election.
      if (!view().alive(node) && member.address != lead_address_) absent.insert(member.address);
      if (view().has_lost(node, before) || (view().alive(node) && !before.alive(node)))
        reachability().forget(member.address);
    }
    reachability().set_nodes(std::move(addresses));
    reachability().set_absent(std::move(absent));
  }

  void report_soon() {
    if (report_alarm_->is_set()) return;
    report_alarm_->set(
        std::max<Duration>(0s, hurried_at_ + between_reports(beat_.pace.gap()) - watch_.now()));
  }

  void report(bool urgent) {
    if (id_ == no_node) return;
    urgent |= report_alarm_->is_set();
    report_alarm_->cancel();
    reported_at_ = watch_.now();
    if (urgent) hurried_at_ = reported_at_;
    Report report{.node = id_,
                  .incarnation = self_.incarnation,
                  .serial = ++serial_,
                  .urgent = urgent,
                  .epoch = beat_.epoch,
                  .round = beat_.round,
                  .version = bulletin_.version(),
                  .held = reported_at_ - pulsed_at_,
                  .lateness = lateness_.read(),
                  .accused = accusations()};
    reports_sent_at_[serial_ % reports_sent_at_.size()] = reported_at_;
    report.lateness.strain = strain_.value();
    report.saw_lapse = saw_lapse_;
    report.crashes = crashes_;
    for (job::Crash& crash : report.crashes) crash.at -= platform::seconds(platform_.clock.now() - began_);
    if (!recognised_) report.self = self_;
    if (etcd_room_) report.etcd_room = etcd_room_();
    worker_.describe_store(report);
    intake_.take_troubles(report.store_troubles);
    if (!introduced_) {
      links_.reply(pulse_sender_, std::move(report));
      return;
    }
    report.time_spent = tracer_.time_spent();
    report.control_messages = links_.messages();
    if (etcd_fault_) report.etcd_fault = etcd_fault_();
    report.activities = worker_.activities();
    for (job::Activity& activity : report.activities) {
      if (activity.trouble) activity.trouble->message = abridged(std::move(activity.trouble->message));
    }
    // It has missed the news that names this coordinator, and its route leads to an earlier one.
    if (beat_.epoch > lead_epoch_) {
      links_.reply(pulse_sender_, std::move(report));
    } else if (route_.relay() == id_) {
      relay_.gather(std::move(report), beat_.pace);
    } else if (const std::string& relay = view().members[route_.relay()].address;
               !links_.is_backed_up(relay)) {
      links_.send(relay, std::move(report));
    }
  }

  void send_up(std::vector<Report> reports) {
    // A coordinator that missed its own first pulse is not yet introduced, and must hear of that.
    if (id_ == no_node || lead_address_.empty()) return;
    links_.send_in_parts(lead_address_, {id_, std::move(reports)});
  }

  // Returns whether it is for this node too.
  template <class Relayed>
  bool pass_down(Relayed& message) {
    const std::vector<NodeId> nodes = std::exchange(message.nodes, {});
    for (const NodeId node : nodes) {
      if (node != id_ && node < view().members.size()) links_.send(view().members[node].address, message);
    }
    return nodes.empty() || std::ranges::count(nodes, id_) > 0;
  }

  void on_request(platform::Peer from, Request request) {
    const auto* piece = std::get_if<ask::UploadSeeds>(&request.question);
    const auto* offer = std::get_if<ask::Offer>(&request.question);
    if (piece != nullptr || (offer != nullptr && offer->piece)) {
      const auto reply = [this, from, number = request.number](Answer answer) {
        links_.reply(from, Reply{number, true, bulletin_.version(), lead_address_, std::move(answer)});
      };
      if (!introduced_) return reply(Error{Error::Kind::unavailable, ""});
      if (piece == nullptr) return intake_.offer(offer->job, *offer->piece, reply);
      if (const Result<> room = coordinator_ ? coordinator_->check_room(*piece) : Result<>(); !room)
        return reply(room.error());
      return intake_.take(*piece, reply);
    }
    if (auto* files = std::get_if<ask::SameFiles>(&request.question)) {
      return matcher_.answer(std::move(*files), [this, from, number = request.number](Answer answer) {
        links_.reply(from, Reply{number, false, bulletin_.version(), lead_address_, std::move(answer)});
      });
    }
    const auto* definition = std::get_if<ask::Definition>(&request.question);
    if (definition != nullptr && !worker_.remembers(definition->job) &&
        store_.deeds().contains(definition->job) && store_.deeds().at(definition->job).defined) {
      return store_.read_deed(definition->job, [this, from, request](const store::Deed& deed) {
        const job::SharedJob job = decode_definition(deed.definition);
        links_.reply(from, Reply{request.number, false, bulletin_.version(), lead_address_,
                                 job ? Answer(*job) : Error{Error::Kind::unavailable, ""}});
      });
    }
    if (const auto* outcomes = std::get_if<ask::Outcomes>(&request.question);
        outcomes != nullptr && store_.deeds().contains(outcomes->job) &&
        store_.deeds().at(outcomes->job).stamp.is_for(outcomes->results)) {
      return store_.read_deed(outcomes->job, [this, from, request,
                                              results = outcomes->results](const store::Deed& deed) {
        auto kept = stored::decode<KeptRecord>(deed.record);
        if (!kept || kept->outcomes.empty() || !deed.stamp.is_for(results) || !kept->is_true_to(deed.stamp))
          return pass_on(from, request);
        links_.reply(from, Reply{request.number, false, bulletin_.version(), lead_address_,
                                 Confirmed{std::move(kept->outcomes)}});
      });
    }
    pass_on(from, std::move(request));
  }

  void pass_on(platform::Peer from, Request request) {
    const auto* locate = std::get_if<ask::Locate>(&request.question);
    const auto* definition = std::get_if<ask::Definition>(&request.question);
    if (coordinator_ && !(locate != nullptr && locate->own)) {
      // A definition never changes, and this node's copy serves even if etcd does not.
      const bool held = definition != nullptr && worker_.remembers(definition->job);
      if (!held) return coordinator_->on_request(from, std::move(request));
    }
    links_.reply(from, Reply{request.number, false, bulletin_.version(), lead_address_,
                             worker_.answer(request.question, id_, beat_.knows_jobs), is_led_in_a_crowd()});
  }

  platform::Platform platform_;
  membership::Member self_;
  store::Store& store_;
  Tracer& tracer_;
  EtcdFault etcd_fault_;
  EtcdGauge etcd_room_;
  SeedVault* vault_;
  std::vector<job::Crash> crashes_;
  const platform::Instant began_ = platform_.clock.now();
  Renewal renewal_;
  bool saw_lapse_ = renewal_.lapsed.epoch != 0;  // and no coordinator has heard of that

  Watch watch_;
  LatenessMeter lateness_;
  Strain strain_, stall_strain_;
  Links links_;
  Canvass canvass_{watch_, links_};
  Route route_;
  Relay relay_;
  Bulletin bulletin_;
  Worker worker_;
  SeedIntake intake_;
  SeedFerry ferry_;
  FileMatcher matcher_{platform_};
  std::optional<Election> election_;  // once the disk's id is known
  std::unique_ptr<Coordinator> coordinator_;

  NodeId id_ = no_node;
  bool introduced_ = false;  // it is in a view, which the store and the tracer have
  bool recognised_ = false;  // the coordinator knows this incarnation

  std::string lead_address_;
  Epoch lead_epoch_ = 0;
  Reign heard_;  // the latest of which a pulse was taken in
  Beat beat_;    // the last one heard
  platform::Peer pulse_sender_ = 0;

  std::uint64_t serial_ = 0, acknowledged_serial_ = 0;
  Duration reported_at_{}, hurried_at_{}, acknowledged_at_{}, rerouted_at_{}, pulsed_at_{};
  std::array<Duration, 256> reports_sent_at_{};  // by serial, in a ring
  static constexpr unsigned quick_reroutes = 3;
  unsigned reroutes_ = 0;  // since a report was last acknowledged in time

  platform::Instant tick_due_;
  Duration worked_{};  // as of the last tick
  std::unique_ptr<platform::Alarm> tick_alarm_, report_alarm_;
};

Control::Control(platform::Platform platform, membership::Member self, store::Store& store, Tracer& tracer,
                 EtcdFault etcd_fault, std::vector<job::Crash> crashes, Renewal renewal, EtcdGauge etcd_room,
                 SeedVault* vault)
    : parts_(std::make_unique<Parts>(platform, std::move(self), store, tracer, std::move(etcd_fault),
                                     std::move(crashes), std::move(renewal), std::move(etcd_room), vault)) {}

Control::~Control() = default;

}  // namespace tidewright::control
