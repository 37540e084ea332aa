"""The exceptions, which have the names and the meanings of those in farheap/errors.hpp."""


class Error(Exception):
    """The base of every farheap exception."""


class PoolFull(Error):
    """The pool, or the tenant's quota, has no room."""


class Unavailable(Error):
    """The pool did not answer in time. Nothing was lost, and the call may be repeated."""


class DeadlinePassed(Unavailable):
    """A query ran past its view's timeout, and has changed nothing."""


class OutcomeUnknown(Error):
    """The call may have taken effect, or a part of it has. Look before you repeat it."""


class PartlyDone(OutcomeUnknown):
    """A batch call has done its first `steps` keys, and none of the rest."""

    steps = 0


class DataLost(Error):
    """Every copy of the data is gone or corrupt."""


class Fenced(Error):
    """Another process has taken the heap over, or it was removed."""


class HandedOver(Fenced):
    """Another process has asked for the heap, and has it now. Every write is saved."""


class HeapInUse(Error):
    """The heap has an owner that answers, or is silent and may be alive."""


class NotFound(Error, LookupError):
    """The named heap or root does not exist."""


class TypeMismatch(Error, TypeError):
    """A root has another type, or a frame has other columns."""


class BudgetExceeded(Error):
    """A value or a row is too large for the local budget."""


class AccessDenied(Error):
    """The key is wrong, or does not open this heap."""


class InvalidArgument(Error, ValueError):
    """A setting, name, type or value is wrong, or a result overflows."""


class UsageError(Error):
    """The call breaks a rule, such as using a heap that is closed."""


class Forked(UsageError):
    """The handle was made before a fork, and this is the child. Open a heap anew."""
