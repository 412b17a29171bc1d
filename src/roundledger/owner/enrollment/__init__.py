"""Reviews and approves the applications of sign-up links."""
