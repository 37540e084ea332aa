// Who uses, and who has been promised, how much of the server's space. Thread-safe.
//
// All amounts are footprints. Credit is granted only while used bytes plus credit stay within the
// allowance, for the server and for the tenant.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "protocol/data_messages.hpp"
#include "protocol/server_control.hpp"
#include "server/store/store.hpp"

namespace farheap::server {

class Ledger {
 public:
  /// Signed, because a drop can be booked before the write that it dropped.
  struct Totals {
    std::int64_t used_bytes = 0;
    std::int64_t credit_bytes = 0;
  };

  /// One heap's. Only the ledger looks inside.
  struct Account {
    Totals* tenant_totals = nullptr;
    std::string tenant;
    Totals totals;
    std::int64_t wanted_bytes = 0;
    /// Growth beyond the credit. Frees repay it first, or a full server would creep ever fuller.
    std::int64_t debt_bytes = 0;
  };

  Ledger(const Store& store, std::uint64_t capacity_bytes);

  Account open(const std::string& tenant);
  void allow(const protocol::Allowance& allowance);

  protocol::CreditGrant ask(Account& account, const protocol::AskCredit& request);
  /// Books the owner's writes, which spend or earn credit.
  protocol::Balance spend(Account& account, std::int64_t growth_bytes);
  /// Books a repair or a drop, which leaves credit alone.
  void adjust(Account& account, std::int64_t growth_bytes);
  void cancel_credit(Account& account);

  protocol::Balance balance(const Account& account);
  protocol::Balance server_balance();
  bool has_room_to_repair();
  /// True when even prepaid writes may not grow: something has ignored its credit.
  bool overdrawn();

 private:
  void book(Account& account, std::int64_t used_change, std::int64_t credit);
  std::int64_t committed_bytes() const;

  const Store& store_;
  const std::int64_t capacity_bytes_;
  SpinLock lock_;
  Totals totals_;
  std::int64_t limit_bytes_;
  std::map<std::string, Totals> tenant_totals_;
  std::map<std::string, std::int64_t> tenant_limits_;
};

}  // namespace farheap::server
