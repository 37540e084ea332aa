#include "server/net/worker.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/random_id.hpp"
#include "protocol/flash_mark.hpp"
#include "server/disk/file_disk.hpp"
#include "server/net/control_link.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 20ms;
// Other workers' frees can leave this one's arena in need of compaction, and do not wake it.
constexpr Duration kLongestSleep = Scrubber::kLongestSleep;
// Background work serves reads between its slices, but leaves the streams alone for this long.
constexpr Duration kWorkPerTurn = 30us;
constexpr Duration kUsualStep = 1500ns;
// Receiving this much keeps a read waiting for about 6 us.
constexpr transport::StreamOptions kStreamOptions{.slice_bytes = 32 * kKiB};
constexpr std::size_t kCongestedBytes = kMiB;
// An idle worker polls one cache line for each neighbour that it may stand in for.
constexpr std::size_t kMostNeighbours = 7;

}  // namespace

Worker::Worker(WorkerGroup& group, std::size_t index, const transport::Endpoint& address,
               std::uint16_t read_port)
    : group_(group),
      index_(index),
      trims_(index == 0),
      lane_(group.holdings.store().lane(index)),
      counts_(group.holdings.counts(index)),
      listener_(loop_, address, group.keyring.in_use(), std::bind_front(&Worker::accept, this),
                listener_options()),
      port_(address.with_port(read_port), group.faults, counts_),
      read_port_(port_.socket().endpoint().port()),
      port_watcher_(loop_, port_.socket().fd(), [this](auto /*events*/) { wake_up(); }),
      replica_(group.holdings, index, group.agents, *this),
      pacer_(counts_,
             [this, &group] {
               return Pacer::Usage::of_this_thread(
                   group.control->slices() + (group.disk != nullptr ? group.disk->slices() : 0) +
                   (lane_.flash() != nullptr ? lane_.flash()->kernel_slices() : 0));
             }),
      prefaulter_(group.holdings.store().pages()),
      link_memory_(loop_, group.holdings.store().budget(), counts_,
                   std::bind_front(&Worker::end_link, this)) {
  if (group.times_reads) port_.time_reads();
  if (lane_.flash() != nullptr) port_.load_values_in(lane_);
}

Worker::~Worker() { stop(); }

void Worker::start(const Cpus& cpus) {
  const std::size_t count = group_.workers.size();
  for (std::size_t step = 1; step < std::min(count, kMostNeighbours + 1); ++step) {
    neighbours_.push_back(group_.workers[(index_ + step) % count].get());
  }
  thread_ = std::thread([this, cpus] {
    pin_thread(cpus);
    run();
  });
  ::pthread_setname_np(thread_.native_handle(), "farheap-worker");
}

void Worker::stop() {
  stopping_ = true;
  loop_.wake();
  if (thread_.joinable()) thread_.join();
}

void Worker::deliver(protocol::ControlMessage message) {
  loop_.post([this, message = std::move(message)] {
    wake_up();
    replica_.on_control(message);
    serve_reads();
  });
}

void Worker::run() {
  pacer_.woke(Clock::now());
  port_watcher_.watch({});
  while (!stopping_.load(std::memory_order_relaxed)) {
    const bool read = look_for_reads();
    if (read && pacer_.reads_go_first()) continue;
    if (pacer_.has_just_found_no_work()) {
      help_neighbours();
      continue;
    }
    if (take_turn()) continue;
    pacer_.found_no_work();
    if (read) continue;
    if (!pacer_.should_sleep()) {
      help_neighbours();
      if (pacer_.should_yield()) std::this_thread::yield();
    } else if (replica_.awaits_flash() && !lane_.flash()->space.has_failed()) {
      std::this_thread::yield();
    } else if (port_.close()) {
      sleep();
    }
  }
}

void Worker::help_neighbours() {
  for (Worker* other : neighbours_) {
    // A request may be the first on a channel that the port has yet to hear of.
    if (other->has_port_changes_.load(std::memory_order_relaxed)) continue;
    if (!port_.stand_in(other->port_, pacer_.now())) continue;
    pacer_.looked_for_reads(Clock::now(), true);
    return;
  }
}

// Everything but reads. Returns whether there was anything to do.
bool Worker::take_turn() {
  const Instant start = pacer_.now();
  replica_.tick(start);
  const bool streams_idle = !loop_.run_once(Duration::zero());
  if (!streams_idle) serve_reads();
  bool worked = !streams_idle;
  while (true) {
    const bool with_jobs = pacer_.take_job_slice(streams_idle);
    const bool stepped = replica_.work(streams_idle, with_jobs);
    worked = worked || stepped || (!with_jobs && replica_.has_jobs());
    if (!stepped || pacer_.now() - start > kWorkPerTurn) break;
  }
  return trim() || worked;
}

bool Worker::trim() {
  if (!trims_ || !group_.trimmer.step(pacer_.now())) return false;
  wake_workers();
  give_way();
  return true;
}

void Worker::sleep() {
  const bool awaits = replica_.wants_ticks() || (trims_ && group_.trimmer.is_waiting());
  Duration limit = awaits ? kTickInterval : kLongestSleep;
  if (const auto due = port_.socket().next_due()) limit = std::min(limit, *due - Clock::now());
  // A timed sleep is too coarse for a packet that is held for a few microseconds.
  if (limit < 50us) return;
  port_watcher_.watch({.readable = true});
  lane_.leave();
  counts_.sleeps.add(1);
  asleep_ = true;
  loop_.run_once(limit);
  wake_up();
  port_watcher_.watch({});
}

// The loop calls handlers before it returns from a sleep, so each one starts with this.
void Worker::wake_up() {
  if (!asleep_.load(std::memory_order_relaxed)) return;
  asleep_ = false;
  lane_.enter();
  const Instant now = Clock::now();
  pacer_.woke(now);
  replica_.tick(now);
}

void Worker::serve_reads() {
  give_way();
  if (group_.prefault_thread != nullptr) group_.prefault_thread->nudge();
  while (prefaulter_.step(pacer_.has_readers(pacer_.now()))) give_way();
}

void Worker::give_way() {
  pacer_.worked(Clock::now());
  // A step that began just before a held reply fell due would add to the injected delay.
  const auto reply_due = [this] { return port_.has_reply_due(pacer_.now() + kUsualStep); };
  for (bool more = !pacer_.may_skip_look(); pacer_.reads_go_first() && (more || reply_due());) {
    more = look_for_reads();
  }
}

void Worker::between_steps() {
  wake_up();
  give_way();
}

bool Worker::has_spare_time() { return pacer_.has_spare_time(Clock::now()); }

bool Worker::look_for_reads() {
  if (has_port_changes_.load(std::memory_order_relaxed)) apply_port_changes();
  port_.set_busy_percent(pacer_.busy_percent());
  const bool found = port_.serve(pacer_.now());
  pacer_.looked_for_reads(Clock::now(), found);
  return found;
}

void Worker::change_port(PortChange change) {
  {
    const std::lock_guard hold(port_changes_mutex_);
    port_changes_.push_back(std::move(change));
    has_port_changes_ = true;
  }
  loop_.wake();
}

void Worker::apply_port_changes() {
  std::unique_lock hold(port_changes_mutex_);
  const std::vector<PortChange> changes = std::exchange(port_changes_, {});
  hold.unlock();
  for (const PortChange& change : changes) change(port_);
  // The flag keeps other workers off the port, so it is cleared only once the changes are made.
  hold.lock();
  has_port_changes_ = !port_changes_.empty();
}

transport::ListenerOptions Worker::listener_options() {
  return {
      .stream = kStreamOptions,
      .share_port = group_.holdings.worker_count() > 1,
      .faults = &group_.faults,
      .reserve_handshake = [&budget = group_.holdings.store().budget()]() -> std::shared_ptr<void> {
        auto charge = budget.try_charge(kConnectionBytes);
        return charge ? std::make_shared<MemoryBudget::Charge>(std::move(*charge)) : nullptr;
      },
      .on_refused =
          [this](const transport::CloseReason& reason) {
            counts_.refused_connections.add(1);
            // Anyone can cause this, so only the 1st, 2nd, 4th and so on are logged.
            if (std::has_single_bit(counts_.refused_connections.get())) {
              spdlog::warn("refused a connection: {}", reason.message);
            }
          },
      .between_steps = std::bind_front(&Worker::between_steps, this),
      .keyring = &group_.keyring};
}

void Worker::accept(std::unique_ptr<transport::Connection> connection) {
  const ConnectionId id = ++last_connection_;
  connection->set_handlers(handlers_for(id));
  replica_.on_accept(id, connection->identity(),
                     {.id = connection->segment_bytes(), .port = connection->peer().port()});
  add_link(id, std::move(connection));
}

void Worker::add_link(ConnectionId id, std::unique_ptr<transport::Connection> connection) {
  link_memory_.add(id, *connection);
  links_[id].connection = std::move(connection);
}

void Worker::end_link(ConnectionId id) {
  wake_up();
  replica_.on_close(id);
  close(id);
}

transport::Connection::Handlers Worker::handlers_for(ConnectionId id) {
  return {.on_frame =
              [this, id](std::string_view frame) {
                wake_up();
                serve_reads();
                reading_ = id;
                replica_.on_frame(id, frame);
                link_memory_.end_frame(id);
              },
          .on_close =
              [this, id](const transport::CloseReason& reason) {
                if (reason.orderly) replica_.on_host_closed(id);
                end_link(id);
              },
          .between_steps = std::bind_front(&Worker::between_steps, this),
          .resize_buffer =
              [this, id](std::size_t bytes) { return link_memory_.resize_buffer(id, bytes); }};
}

void Worker::send(ConnectionId connection, std::string frame) {
  link_memory_.send(connection, std::move(frame));
}

void Worker::send_objects(ConnectionId connection, ReplyFrame frame) {
  link_memory_.send(connection, std::move(frame));
}

void Worker::note_copied(std::string_view part) { link_memory_.note_copied(reading_, part); }

ConnectionId Worker::dial(protocol::ServerId /*server*/, const std::string& address) {
  const ConnectionId id = ++last_connection_;
  transport::Connection::Handlers handlers = handlers_for(id);
  handlers.on_frame = [this, take = std::move(handlers.on_frame)](std::string_view frame) {
    wake_up();
    pacer_.start_repair(Clock::now());
    take(frame);
    pacer_.end_repair(Clock::now());
  };
  try {
    auto connection = transport::Connection::connect(loop_, transport::Endpoint::parse(address),
                                                     group_.keyring.in_use(), std::move(handlers),
                                                     kStreamOptions);
    add_link(id, std::move(connection));
  } catch (const Error& error) {
    // The filler treats it as a source that does not answer.
    spdlog::warn("cannot pull from {}: {}", address, error.what());
  }
  return id;
}

void Worker::close(ConnectionId connection) {
  const auto link = links_.extract(connection);
  if (link.empty()) return;
  link_memory_.remove(connection);
  if (Worker* first = link.mapped().first_choice) --first->first_choices_;
  for (std::size_t worker = 0; worker < link.mapped().channels.size(); ++worker) {
    group_.workers[worker]->change_port(
        [id = link.mapped().channels[worker]](ReadPort& port) { port.remove_channel(id); });
  }
}

void Worker::tell_coordinators(const protocol::ControlMessage& message) {
  group_.control->tell(message);
}

void Worker::report_soon() { group_.control->report_soon(); }

std::vector<protocol::ChannelOffer> Worker::open_channels(ConnectionId connection,
                                                          const Owner& owner) {
  Link& link = links_.at(connection);
  std::vector<protocol::ChannelOffer> offers;
  const bool may_spill = group_.holdings.may_spill();
  for (const auto& worker : group_.workers) {
    const auto keys = transport::ChannelKeys::derive(*link.connection,
                                                     protocol::channel_id(random_id(), may_spill));
    worker->change_port([keys, owner, name = link.connection->client_name()](ReadPort& port) {
      port.add_channel(keys, owner, name);
    });
    link.channels.push_back(keys.id);
    offers.push_back({keys.id, worker->read_port_});
  }
  // The first choice is the worker with the fewest owners, if possible not this one, which has the
  // writes.
  const auto first = std::ranges::min_element(group_.workers, {}, [this](const auto& worker) {
    return std::pair(worker->first_choices_.load(), worker.get() == this);
  });
  link.first_choice = first->get();
  ++link.first_choice->first_choices_;
  std::ranges::rotate(offers, offers.begin() + (first - group_.workers.begin()));
  return offers;
}

void Worker::mark_irreplaceable(ConnectionId connection) {
  const auto link = links_.find(connection);
  if (link != links_.end()) link->second.connection->keep_its_key();
}

bool Worker::congested(ConnectionId connection) {
  const auto link = links_.find(connection);
  return link != links_.end() && link->second.connection->queued_bytes() > kCongestedBytes;
}

std::uint64_t Worker::received_bytes(ConnectionId connection) {
  const auto link = links_.find(connection);
  return link != links_.end() ? link->second.connection->received_bytes() : 0;
}

void Worker::wake_workers() {
  for (const auto& worker : group_.workers) worker->loop_.wake();
}

}  // namespace farheap::server
