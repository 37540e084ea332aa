#include "sim/nodes/reader.hpp"

#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

const protocol::TallyFilter kCounted{.prefixes = {"1", "2", "3"}};

}  // namespace

Reader::Reader(Network& network, std::string address, client::SnapshotOptions options, Model& model)
    : Process(network, std::move(address)),
      model_(model),
      began_at_(world().now()),
      core_(*this, std::move(options), began_at_, [this](const std::exception_ptr& error) {
        taken_ = outcome_of(error);
        taken_at_ = world().now();
        if (error) return finish(error);
        world().trace("{} has its snapshot", this->address());
        if (longest_rest_) read_all(*longest_rest_);
      }) {
  core();
}

void Reader::read_all(Duration longest_rest) {
  longest_rest_ = longest_rest;
  if (taken_ != Outcome::kOk) return;
  for (protocol::ShardIndex shard = 0; shard < core_.record().shards.size(); ++shard)
    read_page({.container = 1, .shard = shard});
}

void Reader::read_page(const client::ScanRequest& request) {
  after(world().up_to(longest_rest_.value_or(0s)), [this, request] {
    if (outcome_ != Outcome::kPending) return;
    if (request.container <= kContainers) {
      core().scan(request, [=, this](const std::exception_ptr& error, const auto& page) {
        if (outcome_of(error) == Outcome::kDataLost)
          model_.reported_lost(core_.record(), request.shard, unread_keys(request), began_at_);
        error ? finish(error) : on_page(request, page);
      });
      return;
    }
    core().release(request.shard);
    if (++shards_read_ < core_.record().shards.size()) return;
    model_.observed_at_one_instant(found_, began_at_, taken_at_);
    finish(nullptr);
  });
}

std::vector<Key> Reader::unread_keys(const client::ScanRequest& request) const {
  const protocol::HeapRecord& record = core_.record();
  const auto shards = static_cast<std::uint32_t>(record.shards.size());
  std::vector<Key> keys = model_.keys();
  std::erase_if(keys, [&](Key key) {
    return found_.contains(key) || container_of(key) != request.container ||
           protocol::shard_of(hash_of(record.heap, key), shards) != request.shard;
  });
  return keys;
}

void Reader::on_page(client::ScanRequest request, const client::ScanPage& page) {
  for (const auto& [key, value] : page.objects) {
    if (!found_.emplace(static_cast<Key>(std::stoul(std::string(key))), value).second)
      world().violate(fmt::format("a snapshot has key {} twice", key));
    stretches_[request.shard].read.add(kCounted, key, value.size());
  }
  stretches_[request.shard].answered_by.insert(last_heard_);
  request.from_hash = page.next_hash.value_or(0);
  if (page.next_hash) return read_page(request);
  counts_ ? count_page(request, {}) : begin_next_container(request);
}

void Reader::count_page(client::ScanRequest request, protocol::Tally so_far) {
  core().tally(request, kCounted,
               [=, this](const std::exception_ptr& error, const client::TallyPage& page) mutable {
                 // The model judges the errors that the next page meets.
                 if (error) return begin_next_container(request);
                 Stretch& stretch = stretches_[request.shard];
                 stretch.answered_by.insert(last_heard_);
                 so_far = {so_far.keys + page.tally.keys, so_far.bytes + page.tally.bytes};
                 request.from_hash = page.next_hash.value_or(0);
                 if (page.next_hash) return after(0s, [=, this] { count_page(request, so_far); });
                 // Two copies of a snapshot can differ in unsaved writes.
                 const bool is_comparable = stretch.answered_by.size() == 1;
                 counts_compared_ += is_comparable ? 1 : 0;
                 if (is_comparable &&
                     (so_far.keys != stretch.read.keys || so_far.bytes != stretch.read.bytes)) {
                   world().violate(fmt::format(
                       "a snapshot counts {} keys in {} bytes, and lists {} in {}", so_far.keys,
                       so_far.bytes, stretch.read.keys, stretch.read.bytes));
                 }
                 begin_next_container(request);
               });
}

void Reader::begin_next_container(client::ScanRequest request) {
  stretches_.erase(request.shard);
  request.from_hash = 0;
  ++request.container;
  read_page(request);
}

void Reader::finish(const std::exception_ptr& error) {
  if (outcome_ != Outcome::kPending) return;
  outcome_ = outcome_of(error);
  try {
    if (error) std::rethrow_exception(error);
  } catch (const Error& failure) {
    message_ = failure.what();
  }
  world().trace("{} ends with {} keys. {}", address(), found_.size(), message_);
}

client::SnapshotCore& Reader::core() {
  core_.set_time(world().now());
  if (std::exchange(advance_due_, true)) return core_;
  after(world().up_to(30us), [this] {
    advance_due_ = false;
    core_.set_time(world().now());
    const Instant next = core_.advance();
    if (std::exchange(wake_at_, next) == next || next == Instant::max()) return;
    after(next - world().now(), [this, next] {
      if (wake_at_ == next) core();
    });
  });
  return core_;
}

void Reader::on_frame(Socket socket, std::string_view frame) {
  last_heard_ = socket;
  core().on_frame(links_.at(socket), frame);
}

void Reader::on_close(Socket socket) {
  core().on_end(links_.at(socket), {.message = "the connection closed"});
}

void Reader::dial(client::LinkId link, const std::string& address) {
  sockets_[link] = network().dial(*this, address);
  links_[sockets_[link]] = link;
}

void Reader::send(client::LinkId link, std::span<const transport::SharedBytes> parts) {
  std::string frame;
  for (const transport::SharedBytes& part : parts) frame += part.bytes;
  network().send(sockets_.at(link), std::move(frame));
}

void Reader::hang_up(client::LinkId link) {
  network().close(sockets_.at(link));
  links_.erase(sockets_.extract(link).mapped());
}

void Reader::release() {
  if (!sockets_.empty()) world().violate(address() + " ended with a link open");
}

}  // namespace farheap::sim
