#include "sim/nodes/coordinator_node.hpp"

#include "coordinator/state/catalog.hpp"
#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

constexpr Duration kStoreTimeout = 1s;
constexpr Duration kUsualCommit = 3ms;
/// No socket has this number, so what is sent on it goes nowhere.
constexpr coordinator::LinkId kOperatorLink = 1;

}  // namespace

CoordinatorNode::CoordinatorNode(Network& network, std::string address,
                                 const coordinator::Policy& policy, Store store, Note& note)
    : Process(network, std::move(address)),
      machine_(policy, this->address(), world().id(), world().now()),
      store_(std::move(store)),
      note_(note) {
  if (note.servers) machine_.recall_servers(*note.servers, note.roll_number);
  tick();
}

void CoordinatorNode::tick() {
  machine_.tick(world().now());
  act();
  after(coordinator::kTickInterval, [this] { tick(); });
}

void CoordinatorNode::call(std::string command, std::string arguments) {
  after(0us, [this, request = protocol::OperatorCall{std::move(command), std::move(arguments)}] {
    machine_.link_opened(kOperatorLink, "");
    machine_.receive(kOperatorLink, request, world().now());
    act();
  });
}

void CoordinatorNode::on_accept(Socket socket, const std::string& peer_address) {
  machine_.link_opened(socket, std::string(is_client(peer_address) ? kTenant : ""));
}

void CoordinatorNode::on_frame(Socket socket, std::string_view frame) {
  protocol::ControlMessage message = protocol::decode_control(frame).value();
  if (const auto* join = std::get_if<protocol::Join>(&message)) joined_.insert(join->server);
  machine_.receive(socket, std::move(message), world().now());
  act();
}

void CoordinatorNode::on_close(Socket socket) {
  machine_.host_closed(socket);
  on_reset(socket);
}

void CoordinatorNode::on_reset(Socket socket) {
  machine_.link_closed(socket, world().now());
  act();
}

void CoordinatorNode::act() {
  coordinator::Actions actions = machine_.take_actions();
  for (const std::string& event : actions.events) {
    world().trace("{}: {}", address(), event);
    world().witness(event);
    if (event.starts_with(coordinator::kRefusedChange)) world().violate(event);
  }
  for (const auto& [link, message] : actions.sends) {
    network().send(link, protocol::encode_control(message));
  }
  for (const Socket link : actions.closes) network().close(link);
  for (const protocol::ServerAddress& server : actions.probes) probe(server);
  for (const auto& [link, server] : actions.joins) dial(server);
  if (actions.servers_to_note) note_.servers = std::move(actions.servers_to_note);
  if (actions.roll_number_to_note) note_.roll_number = *actions.roll_number_to_note;
  if (actions.awaits_init && on_init()) machine_.init_pool();
  if (actions.doubt != coordinator::Doubt::kNone) on_doubt(actions.doubt);
  if (actions.store) ask_store(std::move(*actions.store));
}

void CoordinatorNode::dial(const protocol::ServerAddress& server) {
  const bool answers = !network().hides(server.address) && !firewalled.contains(server.address);
  machine_.server_dialled(server, answers, world().now());
  if (!answers) after(1s, [this, server] { dial(server); });
}

void CoordinatorNode::probe(const protocol::ServerAddress& server) {
  // A coordinator holds a lifeline to each server that has joined it.
  const bool ended = joined_.contains(server.server) && !network().rejects(server.address);
  const auto refused = guarded([this, id = server.server, ended] {
    ended ? machine_.server_ended(id, world().now()) : machine_.probe_refused(id, world().now());
    act();
  });
  if (network().rejects(server.address)) return world().after(100us, refused);
  network().carry(address(), server.address, [=, &net = network(), home = address()] {
    if (!net.listens(server.address)) net.carry(server.address, home, refused);
  });
}

// A request may be applied after its timeout, or with its answer lost.
void CoordinatorNode::ask_store(coordinator::StoreRequest request) {
  const auto answered = std::make_shared<bool>(false);
  const auto reply = std::make_shared<std::optional<coordinator::StoreReply>>();
  const auto answer = [this, answered](const std::optional<coordinator::StoreReply>& result) {
    if (std::exchange(*answered, true)) return;
    machine_.store_answered(result, world().now());
    act();
  };
  after(kStoreTimeout, [answer] { answer(std::nullopt); });

  const auto apply = [&net = network(), home = address(), store = store_, reply,
                      request = std::move(request),
                      deliver = guarded([answer, reply] { answer(*reply); })] {
    *reply = store(request);
    net.carry(kEtcdAddress, home, deliver);
  };
  const Duration commit_time =
      world().up_to(world().one_in(300) ? 2 * kStoreTimeout : kUsualCommit);
  if (commit_time > kUsualCommit) world().note_slow_disk(commit_time);
  network().carry(address(), kEtcdAddress,
                  [=, &world = world()] { world.after(commit_time, apply); });
}

}  // namespace farheap::sim
