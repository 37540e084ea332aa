// An owner's writes and other calls. owner_reads.cpp has its reads.
#include "sim/nodes/owner.hpp"

#include "sim/nodes/names.hpp"

namespace farheap::sim {

Owner::Owner(Network& network, std::string address, std::vector<std::string> coordinators,
             const OpenOptions& options, Model& model, FindServer find_server)
    : SessionNode(network, std::move(address), std::move(coordinators), options),
      model_(model),
      find_server_(std::move(find_server)) {}

protocol::ShardIndex Owner::shard_of(Key key) const {
  return protocol::shard_of(hash_of(record().heap, key),
                            static_cast<std::uint32_t>(record().shards.size()));
}

Ticket Owner::begin() {
  ++pending_calls_;
  return std::make_shared<Call>();
}

void Owner::finish(const Ticket& ticket, Outcome outcome) {
  if (ticket->outcome != Outcome::kPending) world().violate(address() + " was called back twice");
  if (outcome == Outcome::kOther) world().violate(address() + " got an unexpected error");
  ticket->outcome = outcome;
  --pending_calls_;
}

Ticket Owner::write(std::vector<Change> changes, Duration dirty_for) {
  const auto purchase = std::make_shared<Purchase>(Purchase{std::move(changes), dirty_for});
  for (const Change& change : purchase->changes) {
    Value& value = purchase->values.emplace_back();
    if (change.value_bytes) value = model_.fresh_value(change.key, *change.value_bytes);
  }
  Ticket ticket = begin();
  pay(ticket, purchase);
  return ticket;
}

void Owner::pay(const Ticket& ticket, const std::shared_ptr<Purchase>& purchase) {
  for (auto& charges = purchase->charges; charges.size() < purchase->changes.size();) {
    const Change& change = purchase->changes[charges.size()];
    const Value& value = purchase->values[charges.size()];
    const std::uint64_t bytes =
        value && change.charged ? protocol::footprint(bytes_of(change.key).size(), value->size())
                                : 0;
    if (core().purse().try_spend(shard_of(change.key), bytes)) {
      charges.push_back(bytes);
      continue;
    }
    ++credit_waits_;
    core().charge(shard_of(change.key), bytes, [=, this](const std::exception_ptr& error) {
      if (!error) {
        purchase->charges.push_back(bytes);
        after(0us, [=, this] { pay(ticket, purchase); });
        return;
      }
      for (std::size_t index = 0; index < purchase->charges.size(); ++index) {
        core().purse().add(shard_of(purchase->changes[index].key), purchase->charges[index]);
      }
      finish(ticket, outcome_of(error));
    });
    return;
  }
  ticket->paid = true;
  if (purchase->dirty_for == Duration{}) {
    submit(ticket, *purchase);
  } else {
    after(purchase->dirty_for, [=, this] { submit(ticket, *purchase); });
  }
}

void Owner::submit(const Ticket& ticket, const Purchase& purchase) {
  client::WriteBatch batch(record().heap, static_cast<std::uint32_t>(record().shards.size()));
  std::vector<std::pair<Key, Model::Moment>> writes;
  for (std::size_t index = 0; index < purchase.changes.size(); ++index) {
    const Key key = purchase.changes[index].key;
    const Value& value = purchase.values[index];
    if (dropping_.contains(container_of(key))) {
      core().purse().add(shard_of(key), purchase.charges[index]);
      continue;
    }
    if (value) {
      batch.put(shard_of(key), container_of(key), bytes_of(key), *value, purchase.charges[index]);
    } else {
      batch.erase(shard_of(key), container_of(key), bytes_of(key));
    }
    writes.emplace_back(key, model_.wrote(epoch(), key, value));
  }
  core().write(std::move(batch), [=, this](const std::exception_ptr& error) {
    if (!error) {
      for (const auto& [key, moment] : writes) model_.saved(key, moment);
    }
    finish(ticket, outcome_of(error));
  });
}

Ticket Owner::drop(protocol::ContainerId container) {
  Ticket ticket = begin();
  std::vector<std::pair<Key, Model::Moment>> erasures;
  for (const Key key : model_.keys()) {
    if (container_of(key) == container) erasures.emplace_back(key, model_.wrote(epoch(), key, {}));
  }
  const auto entry = dropping_.insert(container);
  core().drop(container, [=, this](const std::exception_ptr& error) {
    dropping_.erase(entry);
    if (!error) {
      for (const auto& [key, moment] : erasures) model_.saved(key, moment);
    }
    finish(ticket, outcome_of(error));
  });
  return ticket;
}

Ticket Owner::count(protocol::ContainerId container) {
  Ticket ticket = begin();
  core().count(container, [=, this](const std::exception_ptr& error, std::uint64_t objects) {
    ticket->count = objects;
    finish(ticket, outcome_of(error));
  });
  return ticket;
}

Ticket Owner::pay_in_a_hurry(Key key, std::uint64_t bytes) {
  Ticket ticket = begin();
  core().charge(
      shard_of(key), bytes,
      [=, this](const std::exception_ptr& error) { finish(ticket, outcome_of(error)); },
      ticket.get());
  core().hurry(ticket.get());
  return ticket;
}

Ticket Owner::cover_journal(std::uint64_t bytes) {
  Ticket ticket = begin();
  core().expect_journal({.copy_bytes = bytes});
  core().cover(/*may_wait=*/true, [=, this](const std::exception_ptr& error, bool /*is_borrowed*/) {
    finish(ticket, outcome_of(error));
  });
  return ticket;
}

void Owner::end_journal() {
  core().expect_journal({});
  core().end_cover();
}

Ticket Owner::publish_as(const std::string& name, std::uint32_t read_width) {
  Ticket ticket = begin();
  core().publish({}, {name, read_width},
                 [=, this](const std::exception_ptr& error, std::uint64_t version) {
                   ticket->count = version;
                   ticket->outcome = outcome_of(error);
                   --pending_calls_;
                 });
  return ticket;
}

Ticket Owner::close(bool destroy) {
  Ticket ticket = begin();
  core().close(destroy,
               [=, this](const std::exception_ptr& error) { finish(ticket, outcome_of(error)); });
  return ticket;
}

}  // namespace farheap::sim
