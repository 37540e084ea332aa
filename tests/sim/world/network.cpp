#include "sim/world/network.hpp"

#include <algorithm>

namespace farheap::sim {
namespace {

Socket peer_of(Socket socket) { return socket ^ 1; }

}  // namespace

void Network::block(const std::string& from, const std::string& to) { blocks_.emplace(from, to); }

void Network::unblock(const std::string& from, const std::string& to) {
  world_.trace("{} reaches {} again", from, to);
  blocks_.extract({from, to});
  retry_deliveries();
}

void Network::reject(const std::string& address) {
  rejected_.insert(address);
  block(address, "*");
  block("*", address);
}

void Network::end_rejection(const std::string& address) {
  rejected_.extract(address);
  unblock(address, "*");
  unblock("*", address);
}

void Network::unblock_all() {
  rejected_.clear();
  hidden_.clear();
  blocks_.clear();
  retry_deliveries();
}

bool Network::blocked(const std::string& from, const std::string& to) const {
  return std::ranges::any_of(blocks_, [&](const auto& block) {
    return (block.first == from || block.first == "*") &&
           (block.second == to || block.second == "*");
  });
}

Duration Network::hop() {
  const Duration spike = world_.one_in(100) ? world_.up_to(weather_.spike) : 0us;
  return 5us + world_.up_to(weather_.latency) + spike;
}

Socket Network::dial(const Process& from, const std::string& to) {
  const Socket socket = last_socket_ + 1;
  last_socket_ += 2;
  ends_[socket] = {from.address(), to, hosts_.at(from.address())};
  ends_[peer_of(socket)] = {hides(to) ? "nowhere" : to, from.address()};
  push(peer_of(socket), Segment::Kind::kOpen);
  return socket;
}

void Network::send(Socket socket, std::string frame) {
  const auto end = ends_.find(socket);
  if (forgotten_.erase(peer_of(socket)) > 0) return push(socket, Segment::Kind::kReset);
  if (end != ends_.end()) push(peer_of(socket), Segment::Kind::kFrame, std::move(frame));
}

void Network::close(Socket socket) {
  if (ends_.erase(socket) > 0) push(peer_of(socket), Segment::Kind::kClose);
}

void Network::reset_streams(const std::string& address) {
  for (auto& [socket, end] : ends_) {
    if (end.address != address || end.process == nullptr) continue;
    end.incoming.clear();
    push(socket, Segment::Kind::kReset);
  }
}

void Network::forget_streams(const std::string& address) {
  std::vector<Socket> sockets;
  for (const auto& [socket, end] : ends_) {
    if (end.address == address && end.process != nullptr) sockets.push_back(socket);
  }
  for (const Socket socket : sockets) {
    const auto end = ends_.extract(socket);
    if (end.empty()) continue;
    forgotten_.insert(socket);
    end.mapped().process->on_reset(socket);
  }
}

void Network::push(Socket to, Segment::Kind kind, std::string frame) {
  const auto end = ends_.find(to);
  if (end == ends_.end()) return;
  std::deque<Segment>& incoming = end->second.incoming;
  Instant due = world_.now() + hop();
  if (!incoming.empty()) due = std::max(due, incoming.back().due);
  incoming.push_back({kind, due, std::move(frame)});
  world_.after(due - world_.now(), [this, to] { deliver(to); });
}

void Network::retry_deliveries() {
  for (const auto& [socket, end] : ends_) {
    if (end.incoming.empty()) continue;
    const Duration pause = world_.up_to(2ms);
    world_.after(hop() + pause, [this, to = socket] { deliver(to); });
  }
}

void Network::deliver(Socket to) {
  while (deliver_one(to)) {
  }
}

bool Network::deliver_one(Socket to) {
  const auto found = ends_.find(to);
  if (found == ends_.end() || found->second.incoming.empty()) return false;
  End& end = found->second;
  const Segment::Kind kind = end.incoming.front().kind;
  const auto host = hosts_.find(end.address);
  Process* process = host == hosts_.end() ? nullptr : host->second;
  if (end.incoming.front().due > world_.now() || blocked(end.peer_address, end.address) ||
      (kind == Segment::Kind::kOpen && blocked(end.address, end.peer_address)) ||
      (process != nullptr && process->paused())) {
    return false;
  }
  const std::string frame = std::move(end.incoming.front().frame);
  end.incoming.pop_front();
  if (process == nullptr) {
    close(to);
  } else if (kind == Segment::Kind::kOpen) {
    end.process = process;
    process->on_accept(to, end.peer_address);
  } else if (kind == Segment::Kind::kFrame) {
    world_.witness(frame);
    process->on_frame(to, frame);
    if (after_frame_) after_frame_();
  } else if (kind == Segment::Kind::kReset) {
    ends_.erase(to);
    push(peer_of(to), kind);
    process->on_reset(to);
  } else {
    close(to);
    process->on_close(to);
  }
  return true;
}

void Network::send_datagram(const std::string& from, const std::string& to,
                            std::function<void()> arrive) {
  const auto mishap = [this] { return world_.below(100) < weather_.datagram_mishap_percent; };
  if (blocked(from, to)) return;
  if (mishap()) return void(++datagrams_lost_);
  if (mishap()) world_.after(world_.up_to(20ms), arrive);
  world_.after(mishap() ? world_.up_to(20ms) : hop(), std::move(arrive));
}

void Network::carry(const std::string& from, const std::string& to, std::function<void()> arrive) {
  if (!blocked(from, to)) world_.after(hop(), std::move(arrive));
}

void Network::attach(Process& process) { hosts_[process.address()] = &process; }

void Network::detach(const Process& process) {
  hosts_.erase(process.address());
  std::vector<Socket> sockets;
  for (const auto& [socket, end] : ends_) {
    if (end.process == &process) sockets.push_back(socket);
  }
  for (const Socket socket : sockets) {
    const auto peer = ends_.find(peer_of(socket));
    while (peer != ends_.end() && !peer->second.incoming.empty() &&
           peer->second.incoming.back().kind == Segment::Kind::kFrame &&
           peer->second.incoming.back().due > world_.now() && world_.one_in(2)) {
      peer->second.incoming.pop_back();
    }
    close(socket);
  }
  retry_deliveries();
}

Process::Process(Network& network, std::string address)
    : network_(network), address_(std::move(address)), life_(std::make_shared<Process*>(this)) {
  network_.attach(*this);
}

Process::~Process() { network_.detach(*this); }

std::function<void()> Process::pause() {
  paused_ = true;
  return [life = std::weak_ptr(life_)] {
    if (const auto process = life.lock()) (*process)->resume();
  };
}

void Process::resume() {
  world().trace("{} resumes", address_);
  paused_ = false;
  // Timers mostly fire before the input that piled up is read, which is the harder order.
  for (auto& task : std::exchange(overdue_, {})) after(0us, std::move(task));
  network_.retry_deliveries();
}

std::function<void()> Process::guarded(std::function<void()> task) {
  return [life = std::weak_ptr(life_), task = std::move(task)] {
    const auto process = life.lock();
    if (!process) return;
    if ((*process)->paused_) {
      (*process)->overdue_.push_back(task);
    } else {
      task();
    }
  };
}

void Process::after(Duration delay, std::function<void()> task) {
  network_.world().after(delay, guarded(std::move(task)));
}

}  // namespace farheap::sim
