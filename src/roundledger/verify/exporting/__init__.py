"""Downloads and stores all that an offline replay needs."""
